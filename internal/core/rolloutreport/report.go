// Package rolloutreport records how each rollout went. A Recorder derives its
// reports from a sequence of snapshots, so a tracker needs no other events. The
// package performs no I/O and reads no clock.
package rolloutreport

import (
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// FormatVersion is incremented when a field is removed or changes its meaning.
const FormatVersion = 1

// These limits bound the size of a report, whatever the size of the fleet.
const (
	maxSlowestCount    = 10
	maxNameCount       = 50
	maxLinkCount       = 200
	maxSampleCount     = 240
	maxBottleneckCount = 24
)

// State is the state of a rollout.
type State string

// A rollout can leave StateFailed and StateStaged again.
const (
	StateInProgress State = "in_progress"
	StateStaged     State = "staged"
	StateCompleted  State = "completed"
	StateFailed     State = "failed"     // a hook failed, or a rack halted
	StateSuperseded State = "superseded" // a later command replaced it before it completed
	StateAbandoned  State = "abandoned"  // its publication was never committed
	StateUnknown    State = "unknown"    // a later command replaced it while the tracker was stopped or cut off
)

// Report is the output of "rackswarm report --json". Its times are those of the
// tracker's clock, and its seconds count from StartedAt.
type Report struct {
	FormatVersion int `json:"format_version"`
	// ID is unique among the reports of one tracker, and increases with time.
	ID             int64           `json:"id,string"`
	Channel        string          `json:"channel"`
	Release        string          `json:"release"`
	ManifestDigest string          `json:"manifest_digest"`
	SizeBytes      int64           `json:"size_bytes"`
	Position       record.Position `json:"position"`
	IsRollback     bool            `json:"is_rollback"`
	Operator       string          `json:"operator"`
	// TotalSizeBytes is the size of all variants, of which SizeBytes is the mean over the servers. It is 0 without variants.
	TotalSizeBytes int64 `json:"total_size_bytes,omitempty"`
	// RolledBackRelease is the release whose failed plan has started this rollback, which then has no Operator.
	RolledBackRelease string `json:"rolled_back_release,omitempty"`

	State           State     `json:"state"`
	StartedAt       time.Time `json:"started_at"`
	EndedAt         time.Time `json:"ended_at,omitzero"` // zero while it is in progress
	DurationSeconds float64   `json:"duration_seconds"`
	// IsPartial is set if the rollout began while the tracker was stopped, paused or cut off.
	IsPartial bool `json:"is_partial"`
	// IsEndUnobserved is set if the tracker last reached under half of the servers, or was stopped when the release was replaced.
	IsEndUnobserved bool `json:"is_end_unobserved"`
	// IsEndLate is set if most servers finished while the tracker could not see them, so the duration is an upper bound.
	IsEndLate bool `json:"is_end_late"`
	// HasCompleted stays set if a server that was absent reopens a completed rollout.
	HasCompleted bool `json:"has_completed"`
	// HasPlanFailed is set if the plan had halted or rolled back when its release left the record.
	HasPlanFailed bool `json:"has_plan_failed,omitempty"`
	// UnobservedSeconds is the part of the rollout during which the tracker was not running.
	UnobservedSeconds float64 `json:"unobserved_seconds"`
	Phases            []Phase `json:"phases"`
	// Limit is nil if the traffic is unknown, or no piece has entered a rack.
	Limit *Limit `json:"limit"`
	// TimeUse divides the servers' time until 90% of them had finished.
	TimeUse []TimeUse `json:"time_use"`

	ServerCount int `json:"server_count"`
	DoneCount   int `json:"done_count"`
	// ActivatedCount and FailedCount count the servers that have themselves reported a success, or else a failed hook or health check.
	ActivatedCount int `json:"activated_count"`
	FailedCount    int `json:"failed_count"`
	// UnfinishedServers names up to maxNameCount servers that are not done: the failed ones, then the least advanced.
	UnfinishedServers []string `json:"unfinished_servers"`
	// MedianServer and LastServer rank the servers that are done, and are nil without one.
	MedianServer   *Server  `json:"median_server"`
	LastServer     *Server  `json:"last_server"`
	SlowestServers []Server `json:"slowest_servers"` // the unfinished ones first

	// IsTrafficUnknown is set if the tracker has missed reports of the servers. Links is then empty, and Bytes nil.
	IsTrafficUnknown bool   `json:"is_traffic_unknown"`
	Links            []Link `json:"links"`
	Bytes            *Bytes `json:"bytes"`
	// LimitedBy is the cause with the most time in Bottlenecks. It is empty without one, or if the time that the tracker has missed could change it.
	LimitedBy   Cause        `json:"limited_by"`
	Bottlenecks []Bottleneck `json:"bottlenecks"` // by the time of their cause, then their own
	Samples     []Sample     `json:"samples"`
}

// IsOfRollout reports whether r describes the rollout of release, and not another one of the same name.
func (r *Report) IsOfRollout(release *record.Release) bool {
	return r.Release == release.Name && r.IsRollback == release.IsRollback && r.State != StateAbandoned && (!r.IsRollback || r.Position == release.Position)
}

// PhaseName names a part of a rollout. Phases can overlap.
type PhaseName string

// The phases, in the order in which they begin.
const (
	PhasePreparation PhaseName = "preparation" // from the reservation until servers can download
	PhaseUpload      PhaseName = "upload"      // until the commit
	PhaseDownload    PhaseName = "download"    // until the last server holds the release
	PhaseStaged      PhaseName = "staged"      // until the release is for every server
	PhaseActivation  PhaseName = "activation"  // from the first switch until the last hook ends
)

// Phase is one interval of a rollout.
type Phase struct {
	Name            PhaseName `json:"name"`
	StartedAt       time.Time `json:"started_at"`
	EndedAt         time.Time `json:"ended_at,omitzero"` // zero if it has not ended
	DurationSeconds float64   `json:"duration_seconds"`
	// When half, 90% and the last of the servers had finished the phase. Each is 0 until then, and in a phase of the publisher.
	HalfSeconds          float64 `json:"half_seconds"`
	NinetyPercentSeconds float64 `json:"ninety_percent_seconds"`
	LastSeconds          float64 `json:"last_seconds"`
}

// Server is the course of one server. A time of 0 means that it did not get that far.
type Server struct {
	Name              string  `json:"name"`
	Location          string  `json:"location"`
	DownloadedSeconds float64 `json:"downloaded_seconds"`
	ActivatedSeconds  float64 `json:"activated_seconds"` // when its hook ended
	IsDone            bool    `json:"is_done"`
	HasFailed         bool    `json:"has_failed"`
	// Reason is the one that cost the server the most time, if any did, or the current one of a server that is not done.
	Reason string `json:"reason"`
	// DelayCause and DelayDetail compare TimeUse with that of the faster half of the servers. They are empty unless the server was late.
	DelayCause  DelayCause `json:"delay_cause"`
	DelayDetail string     `json:"delay_detail"`
	TimeUse     []TimeUse  `json:"time_use"`
}

// Link is the rollout's use of one direction of a link.
type Link struct {
	fleetstatus.LinkID

	Bytes  int64   `json:"bytes"`
	Copies float64 `json:"copies"`
	// MeanBytesPerSecond covers the time in which any server was downloading.
	MeanBytesPerSecond int64 `json:"mean_bytes_per_second"`
	PeakBytesPerSecond int64 `json:"peak_bytes_per_second"` // over peakWindow
	// Utilization is the mean over the peak, which stands in for the unknown capacity.
	Utilization float64 `json:"utilization"`
}

// Bytes divides one copy of the release by how it reached a rack. SavedBytes is
// the sum of ReusedBytes and EncodingSavedBytes.
type Bytes struct {
	TransferredBytes   int64 `json:"transferred_bytes"`
	SavedBytes         int64 `json:"saved_bytes"`
	ReusedBytes        int64 `json:"reused_bytes"`         // copied from releases on the servers' disks
	EncodingSavedBytes int64 `json:"encoding_saved_bytes"` // by deltas and compression
}

// Bottleneck is the time for which one cause, with one detail, limited the rollout.
type Bottleneck struct {
	Cause   Cause   `json:"cause"`
	Seconds float64 `json:"seconds"`
	Detail  string  `json:"detail"`
}

// Sample is the progress at one moment.
type Sample struct {
	// BusySeconds omits the time in which no server had work, as while a release is staged.
	BusySeconds float64 `json:"busy_seconds"`
	// The fractions are of the release, or for ActiveFraction of the servers.
	VerifiedFraction    float64 `json:"verified_fraction"`
	SlowestRackFraction float64 `json:"slowest_rack_fraction"`
	ActiveFraction      float64 `json:"active_fraction"`
	// The bytes so far: the mean over the racks that have received any, and of the busiest site link.
	RackIngressBytes int64 `json:"rack_ingress_bytes"`
	SiteLinkBytes    int64 `json:"site_link_bytes"`
	// IsAfterGap is set if the tracker has not observed the time since the previous sample, so their difference is no rate.
	IsAfterGap bool `json:"is_after_gap,omitempty"`
}

// IsIncomplete reports whether the tracker missed the start or the end, so that the traffic and the limiting cause are unknown.
func (r *Report) IsIncomplete() bool { return r.IsPartial || r.IsEndLate }
