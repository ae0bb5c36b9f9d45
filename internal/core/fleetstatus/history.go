package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
)

// History is the output of "rackswarm releases --json".
type History struct {
	FormatVersion int            `json:"format_version"`
	ActiveRelease string         `json:"active_release"`
	StagedRelease string         `json:"staged_release"`
	Entries       []HistoryEntry `json:"releases"` // newest first
}

// HistoryEntry describes one signed record.
type HistoryEntry struct {
	Position record.Position `json:"position"`
	Action   record.Action   `json:"action"`
	// Name, SizeBytes and ManifestDigest describe the release that Action concerns, if any.
	Name           string    `json:"name"`
	SizeBytes      int64     `json:"size_bytes"`
	ManifestDigest string    `json:"manifest_digest"`
	Detail         string    `json:"detail"`     // the canaries or limits, as text
	Operator       string    `json:"operator"`   // as stated by the command
	Signer         string    `json:"signer"`     // the name in the signing certificate
	CreatedAt      time.Time `json:"created_at"` // by the operator's clock
}

// NewHistory describes records, which are in ascending order. It omits the
// provisional record of an upload that the next record commits.
func NewHistory(records []*record.Record) *History {
	history := &History{FormatVersion: FormatVersion, Entries: []HistoryEntry{}}
	var next HistoryEntry
	for _, signed := range slices.Backward(records) {
		entry := newHistoryEntry(signed)
		if entry.Action == record.ActionReserve || entry.Action == record.ActionWithdraw {
			continue
		}
		if entry.Action != record.ActionUpload || entry.Name != next.Name {
			history.Entries = append(history.Entries, entry)
		}
		next = entry
	}
	if len(records) > 0 {
		newest := records[len(records)-1].State
		history.ActiveRelease = cmp.Or(newest.GetChannel(record.DefaultChannel).Active, &record.Release{}).Name
		history.StagedRelease = cmp.Or(newest.GetChannel(record.DefaultChannel).Staged, &record.Release{}).Name
	}
	return history
}

func newHistoryEntry(signed *record.Record) HistoryEntry {
	state := signed.State
	entry := HistoryEntry{
		Position: state.Position, Action: state.Action, Operator: state.Operator, Signer: signed.Signer.Name, CreatedAt: state.CreatedAt,
	}
	var release *record.Release
	switch state.Action {
	case record.ActionUpload:
		release, entry.Detail = state.GetChannel(record.DefaultChannel).Uploading, "not committed"
	case record.ActionStage:
		release = state.GetChannel(record.DefaultChannel).Staged
	case record.ActionPublish, record.ActionRollback:
		release = state.GetChannel(record.DefaultChannel).Active
	case record.ActionActivate:
		if release = state.GetChannel(record.DefaultChannel).Active; len(state.GetChannel(record.DefaultChannel).Canaries) > 0 {
			release, entry.Detail = state.GetChannel(record.DefaultChannel).Staged, "canaries: "+describeCanaries(state.GetChannel(record.DefaultChannel).Canaries)
		}
	case record.ActionLimit:
		entry.Detail = fmt.Sprintf("rack ingress %s, rack egress %s, site link %s", FormatBitRate(state.Limits.RackIngressBitsPerSecond),
			FormatBitRate(state.Limits.RackEgressBitsPerSecond), FormatBitRate(state.Limits.SiteLinkBitsPerSecond))
	default: // concerns no release
	}
	if release != nil {
		entry.Name, entry.SizeBytes, entry.ManifestDigest = release.Name, release.SizeBytes, release.ManifestDigest.String()
	}
	return entry
}

func describeCanaries(canaries []record.Selector) string {
	descriptions := make([]string, len(canaries))
	for index, canary := range canaries {
		fields := slices.DeleteFunc([]string{canary.Site, canary.Rack, canary.Server}, func(field string) bool { return field == "" })
		descriptions[index] = cmp.Or(strings.Join(fields, "/"), "all")
		if canary.Percent > 0 {
			descriptions[index] = fmt.Sprintf("%d%% of %s", canary.Percent, descriptions[index])
		}
	}
	return strings.Join(descriptions, ", ")
}
