// Package fleetstatustest builds snapshots of a fleet for tests.
package fleetstatustest

import (
	"strings"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// ReleaseSize is the size of each release of NewRelease, in bytes.
const ReleaseSize = 1_000_000

// NewestPosition is the record position of each snapshot and each report.
var NewestPosition = record.Position{Generation: 1, Sequence: 100}

// NewRelease returns a release whose content depends on name, committed by the record with sequence.
func NewRelease(name string, sequence uint64) *record.Release {
	return &record.Release{
		Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), ManifestSize: 1, SizeBytes: ReleaseSize,
		Position: record.Position{Generation: 1, Sequence: sequence},
	}
}

// ListPublications returns a running publication for each of uploads.
func ListPublications(uploads ...*record.Release) (publications []record.Publication) {
	for _, upload := range uploads {
		publications = append(publications, record.Publication{ReleaseName: upload.Name, Position: upload.Position, Upload: upload})
	}
	return publications
}

// NewSnapshot returns a fleet with only the default channel. nodes must be ordered by location.
func NewSnapshot(channel record.Channel, nodes ...fleetstatus.NodeStatus) *fleetstatus.Snapshot {
	state := record.State{Position: NewestPosition, Channels: map[string]record.Channel{record.DefaultChannel: channel}}
	return &fleetstatus.Snapshot{State: state, Nodes: nodes, Uptime: time.Hour}
}

// NewLinkCounter returns the traffic of link, whose pieces have half their size on the wire.
func NewLinkCounter(link fleetstatus.LinkID, wireBytes, bytesPerSecond int64) *trackerpb.LinkCounter {
	return &trackerpb.LinkCounter{Kind: string(link.Kind), From: link.From, To: link.To, WireBytes: wireBytes, DecodedBytes: 2 * wireBytes, BytesPerSecond: bytesPerSecond}
}

// Option changes a node. Those that concern a channel change its last one.
type Option func(*fleetstatus.NodeStatus)

// NewServer returns a reachable, confirmed subscriber of the default channel.
// path is "SITE/RACK/NAME", or a name in rack ams/r1.
func NewServer(path string, options ...Option) fleetstatus.NodeStatus {
	fields := strings.SplitN(path, "/", 3)
	if len(fields) < 3 {
		fields = []string{"ams", "r1", path}
	}
	node := fleetstatus.NodeStatus{
		Member:    topology.Member{Location: topology.Location{Site: fields[0], Rack: fields[1]}, Name: fields[2]},
		Report:    fleetstatus.Report{IsReady: true, RecordPosition: NewestPosition, Channels: []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}},
		HasReport: true, IsReachable: true, IsConfirmed: true,
	}
	for _, option := range options {
		option(&node)
	}
	return node
}

// NewOrigin returns a ready origin at the core of site ams.
func NewOrigin(name string, options ...Option) fleetstatus.NodeStatus {
	node := NewServer("ams//"+name, options...)
	node.IsOrigin = true
	return node
}

func getLastChannel(node *fleetstatus.NodeStatus) *fleetstatus.ChannelReport {
	return &node.Report.Channels[len(node.Report.Channels)-1]
}

// WithChannel replaces the subscriptions by channel.
func WithChannel(channel string) Option {
	return func(node *fleetstatus.NodeStatus) {
		node.Report.Channels = []fleetstatus.ChannelReport{{Name: channel}}
	}
}

// WithReplica adds replica as the local copy of release.
func WithReplica(release *record.Release, replica fleetstatus.ReleaseReport) Option {
	return func(node *fleetstatus.NodeStatus) {
		replica.ManifestDigest = release.ManifestDigest
		getLastChannel(node).Releases = append(getLastChannel(node).Releases, replica)
	}
}

// WithDownload adds an incomplete copy of release.
func WithDownload(release *record.Release, verifiedBytes, bytesPerSecond int64) Option {
	return WithReplica(release, fleetstatus.ReleaseReport{State: fleetstatus.StateDownloading, VerifiedBytes: verifiedBytes, BytesPerSecond: bytesPerSecond})
}

// WithStall adds an incomplete copy of release that is not growing, for reason.
func WithStall(release *record.Release, verifiedBytes int64, reason string) Option {
	return WithReplica(release, fleetstatus.ReleaseReport{State: fleetstatus.StateDownloading, VerifiedBytes: verifiedBytes, Reason: reason})
}

// WithSealed adds a complete copy of release.
func WithSealed(release *record.Release) Option {
	return WithReplica(release, fleetstatus.ReleaseReport{State: fleetstatus.StateStaged, VerifiedBytes: release.SizeBytes})
}

// WithGrantRequest adds a complete copy of release, and makes the server one with a hook that waits for the grant of it.
func WithGrantRequest(release *record.Release) Option {
	return func(node *fleetstatus.NodeStatus) {
		WithSealed(release)(node)
		channel := getLastChannel(node)
		channel.AwaitedPosition, channel.MaxReloadPercent, channel.MaxHookFailures = release.Position, 25, 2
	}
}

// WithHealth gives the server a health check with that result.
func WithHealth(health rollout.Health) Option {
	return func(node *fleetstatus.NodeStatus) {
		channel := getLastChannel(node)
		if channel.Health, channel.MaxReloadPercent = health, 25; health == rollout.HealthUnhealthy {
			channel.Reason = "health check failed: exit status 7"
		}
	}
}

// WithActive adds a complete copy of release, and makes it the last activation.
func WithActive(release *record.Release, hook fleetstatus.HookState) Option {
	return func(node *fleetstatus.NodeStatus) {
		WithSealed(release)(node)
		channel := getLastChannel(node)
		channel.ActiveRelease, channel.ActiveDigest, channel.ActivePosition, channel.HookState = release.Name, release.ManifestDigest, release.Position, hook
		if hook == fleetstatus.HookFailed {
			channel.FailedPosition, channel.Reason = release.Position, "activation hook failed: exit status 1"
		}
	}
}

// WithHook gives the server a hook whose last successful run took duration, and the default --max-reload-percent.
func WithHook(duration time.Duration) Option {
	return func(node *fleetstatus.NodeStatus) {
		getLastChannel(node).HookDuration, getLastChannel(node).MaxReloadPercent = duration, 25
	}
}

// WithSilence makes the node unreachable, with an unconfirmed report of that age.
func WithSilence(silentTime time.Duration) Option {
	return func(node *fleetstatus.NodeStatus) {
		node.IsReachable, node.IsConfirmed, node.SilentTime, node.UnreachableReason = false, false, silentTime, "disconnected"
	}
}

// WithConfirmation sets whether the node made its report after the watch began.
func WithConfirmation(isConfirmed bool) Option {
	return func(node *fleetstatus.NodeStatus) { node.IsConfirmed = isConfirmed }
}

// WithoutReport makes the node one that the trackers know only from its peers.
func WithoutReport(node *fleetstatus.NodeStatus) {
	WithSilence(time.Hour)(node)
	node.HasReport, node.Report = false, fleetstatus.Report{}
}
