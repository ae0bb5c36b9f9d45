package fleetstatus

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Report is what an agent or origin tells the trackers about itself. It holds
// facts only: Snapshot.DescribeNode relates them to a record.
type Report struct {
	Reason      string // a fault of the whole node, such as a record that it cannot store
	IsReady     bool   // the node has caught up; an origin accepts publications
	IsScheduler bool
	Warnings    []Warning
	// YieldingLinks are the links on which the transfers that the node schedules give way to other traffic.
	YieldingLinks []LinkID
	// RecordPosition is the position of the record from which Channels was derived.
	RecordPosition record.Position
	// Channels has one entry for each subscribed channel, with or without a
	// release. An origin subscribes to every channel of the record.
	Channels []ChannelReport
	// ChannelPatterns select further subscribed channels, which Channels lacks until the server has their first record.
	ChannelPatterns []string
	// HeldDigests lists the releases that are complete and durable on the node,
	// retained ones included. Only the first MaxHeldCount are transmitted.
	HeldDigests []manifest.Digest
	// FreeBytes is the space that a new release can use, including what the node would delete for it.
	FreeBytes int64
	// CanClone is set if releases are known to share blocks on the node's file system.
	CanClone bool
	// SharingThreshold is that of a server's --sharing-threshold.
	SharingThreshold retention.SharingThreshold
	// RetainedCount is an origin's --retain-releases, or zero without that flag.
	RetainedCount int
	// MachineID is equal for the nodes in one network namespace of one running kernel. It is zero if unknown.
	MachineID uint64

	DownloadedBytes int64 // decoded piece bytes received since the process started
	// Times are the sums of a server's activities since the process started.
	Times timeuse.Times
	// Traffic holds cumulative counters, of which the session sends the increments.
	// The caller must not modify it afterwards. It is nil in a Snapshot.
	Traffic map[TrafficKey]TrafficCount

	// The session sets the certificate fields.
	CertificateSerial    string
	CertificateExpiresAt time.Time
	IsCertificateShared  bool // it is bound to no node name
}

// MaxHeldCount limits Report.HeldDigests on the wire. It admits 512 activated and as many staged releases in every channel.
const MaxHeldCount = record.MaxChannelCount * 2 * 512

// HookState is the state of the activation hook for the active release.
type HookState string

// HookNone means that the server has no hook, or has not activated a release.
const (
	HookNone      HookState = ""
	HookPending   HookState = "pending"
	HookRunning   HookState = "running"
	HookSucceeded HookState = "succeeded"
	HookFailed    HookState = "failed"
)

// IsUnfinished reports whether the hook has yet to run or is running.
func (h HookState) IsUnfinished() bool { return h == HookPending || h == HookRunning }

// ChannelReport describes one subscribed channel.
type ChannelReport struct {
	Name string
	// IsSubscribedByPattern is set if none of the server's --channel flags has Name itself.
	IsSubscribedByPattern bool
	// The last activation. ActivePosition is the record.Release.Position that it had.
	ActiveRelease  string
	ActiveDigest   manifest.Digest
	ActivePosition record.Position
	HookState      HookState
	// FailedPosition is that of the release whose hook has failed, or zero. It is above ActivePosition
	// if the server has reverted. FailureRecordPosition is as in rollout.Report.
	FailedPosition, FailureRecordPosition record.Position
	// HookDuration is that of the last successful hook, or zero.
	HookDuration time.Duration
	// MaxReloadPercent and MaxHookFailures are the server's flags, or zero if it has neither a hook nor a health check.
	MaxReloadPercent, MaxHookFailures int
	// These are as in rollout.Report.
	AwaitedPosition, LastGoodPosition, SucceededPosition record.Position
	LastGoodRelease                                      string
	Health                                               rollout.Health
	BootID, HealthyPeriodID                              uint64
	IsActivating, IsOutOfService, IsCordoned             bool
	// FailedRelease is the name of the release at FailedPosition.
	FailedRelease string
	// AssignedRelease is the release that the server is to run, and FallbackRelease the one to which a revert would go.
	AssignedRelease, FallbackRelease string
	// IsPinned is set if the server finishes AssignedRelease, although a later release may replace it.
	IsPinned bool
	// Reason says why the server does not activate, or describes its unfinished or failed hook.
	Reason string
	// HookOutput is the end of the output of the running or the last hook.
	HookOutput string
	// OperatorReason is Reason with the output of the failed command that it names, or empty. Only operators may read either output.
	OperatorReason string
	// StateSince is when the activation, HookState or Health last changed, by the node's clock. It may be zero.
	StateSince time.Time
	// Releases are the releases of the channel that the node downloads or holds open.
	Releases []ReleaseReport
}

// ReleaseReport describes the local copy of one release.
type ReleaseReport struct {
	ManifestDigest manifest.Digest // as in the record, so that of the draft during an upload
	// State is StateDownloading, StateVerifying, StateFailed or, once the copy is
	// sealed, StateStaged, whether or not it is active.
	State         State
	Reason        string // why the download is not making progress
	VerifiedBytes int64  // verified and durable
	// HasUnreadPieces is set if the node has not read every piece since the last command selected the release:
	// it already ran that content, or shares data with another release.
	HasUnreadPieces bool
	// StateSince is when State last changed, as in ChannelReport.
	StateSince time.Time
	// BytesPerSecond is the recent growth of VerifiedBytes. The tracker measures it.
	BytesPerSecond int64
}

// TrafficKey identifies the pieces of one content that came from one location.
type TrafficKey struct {
	ContentID uint64 // see manifest.Digest.GetContentID
	Source    topology.Location
}

// TrafficCount counts piece bytes as transferred and after decoding.
type TrafficCount struct {
	WireBytes, DecodedBytes int64
}

// Add increases both counts by those of other.
func (c *TrafficCount) Add(other TrafficCount) {
	c.WireBytes += other.WireBytes
	c.DecodedBytes += other.DecodedBytes
}

// FindChannel returns the report of the channel called name, or nil if the node does not subscribe to it.
func (r *Report) FindChannel(name string) *ChannelReport {
	if index := slices.IndexFunc(r.Channels, func(channel ChannelReport) bool { return channel.Name == name }); index >= 0 {
		return &r.Channels[index]
	}
	return nil
}

// IsDownloading reports whether any release of the node lacks pieces.
func (r *Report) IsDownloading() bool {
	return slices.ContainsFunc(r.Channels, func(channel ChannelReport) bool {
		return slices.ContainsFunc(channel.Releases, func(release ReleaseReport) bool { return release.State == StateDownloading })
	})
}

// HoldsRelease reports whether the release with digest is complete and durable on the node.
func (r *Report) HoldsRelease(digest manifest.Digest) bool {
	for index := range r.Channels {
		if release := r.Channels[index].FindRelease(digest); release != nil {
			return release.State == StateStaged
		}
	}
	return slices.Contains(r.HeldDigests, digest)
}

// HasUnreadPieces returns ReleaseReport.HasUnreadPieces. It assumes that of a closed copy that is large enough to share data.
func (r *Report) HasUnreadPieces(release *record.Release) bool {
	for index := range r.Channels {
		if replica := r.Channels[index].FindRelease(release.ManifestDigest); replica != nil {
			return replica.HasUnreadPieces
		}
	}
	return r.SharingThreshold.AllowsSharing(release.SizeBytes)
}

// FindRelease returns the report of the release with digest, or nil.
func (c *ChannelReport) FindRelease(digest manifest.Digest) *ReleaseReport {
	if index := slices.IndexFunc(c.Releases, func(release ReleaseReport) bool { return release.ManifestDigest == digest }); index >= 0 {
		return &c.Releases[index]
	}
	return nil
}

// findReplica returns the state of the local copy of release. A report that precedes the commit still names the draft.
func (c *ChannelReport) findReplica(release *record.Release) ReleaseReport {
	if replica := c.FindRelease(release.ManifestDigest); replica != nil {
		return *replica
	}
	draft := *cmp.Or(c.FindRelease(release.GetID()), &ReleaseReport{})
	draft.State = StateDownloading
	return draft
}

// isDeferred reports whether replica waits for the download of another release.
func (c *ChannelReport) isDeferred(replica ReleaseReport) bool {
	firstIndex := slices.IndexFunc(c.Releases, func(other ReleaseReport) bool { return other.State == StateDownloading })
	return replica.State == StateDownloading && firstIndex >= 0 && c.Releases[firstIndex] != replica
}

// HasSwitchedTo reports whether the last activation was that of release. The name,
// the content and the position all count, since a rollback activates a content again.
func (c *ChannelReport) HasSwitchedTo(release *record.Release) bool {
	return c.ActiveRelease == release.Name && c.ActiveDigest == release.ManifestDigest && c.ActivePosition.Compare(release.Position) >= 0
}
