package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// History is the output of "rackswarm releases --json".
type History struct {
	FormatVersion int            `json:"format_version"`
	Channel       string         `json:"channel"`
	ActiveRelease string         `json:"active_release"`
	StagedRelease string         `json:"staged_release"`
	Entries       []HistoryEntry `json:"releases"` // newest first
	OtherChannels []string       `json:"other_channels"`
}

// HistoryEntry describes one signed record.
type HistoryEntry struct {
	Position record.Position `json:"position"`
	Action   record.Action   `json:"action"`
	// Name, SizeBytes and ManifestDigest describe the release that Action concerns, if any.
	Name           string `json:"name"`
	SizeBytes      int64  `json:"size_bytes"`
	ManifestDigest string `json:"manifest_digest"`
	// HolderCount counts the nodes whose last report has the committed release
	// complete. A rollback needs one, unless the release is active.
	HolderCount int       `json:"holder_count"`
	CanRollBack bool      `json:"can_roll_back"`
	Detail      string    `json:"detail"`     // the canaries, caps or trackers, as text
	Operator    string    `json:"operator"`   // as stated by the command
	Signer      string    `json:"signer"`     // the name in the signing certificate
	CreatedAt   time.Time `json:"created_at"` // by the operator's clock
}

// DescribeHistory describes the records that concern channel or the whole fleet.
// records are in ascending order. It omits the steps of a publication before its commit.
func (s *Snapshot) DescribeHistory(records []*record.Record, channel string) *History {
	history := &History{FormatVersion: FormatVersion, Channel: channel, Entries: []HistoryEntry{}}
	history.OtherChannels = slices.DeleteFunc(s.ListChannelNames(), func(name string) bool { return name == channel })
	isListed := map[string]bool{}
	holderCounts := map[manifest.Digest]int{}
	for _, signed := range slices.Backward(records) {
		state := &signed.State
		entry, release := newHistoryEntry(signed)
		isStep := slices.Contains([]record.Action{record.ActionFormGroup, record.ActionReserve, record.ActionWithdraw}, state.Action) ||
			state.Action == record.ActionUpload && isListed[entry.Name]
		if isStep || state.ActionChannel != "" && state.ActionChannel != channel {
			continue
		}
		if release != nil && state.Action != record.ActionUpload {
			if _, isCounted := holderCounts[release.ManifestDigest]; !isCounted {
				holderCounts[release.ManifestDigest] = len(s.ListHolders(release.ManifestDigest))
			}
			entry.HolderCount = holderCounts[release.ManifestDigest]
			entry.CanRollBack = entry.HolderCount > 0 || entry.Name == getReleaseName(s.GetChannel(channel).Active)
		}
		history.Entries, isListed[entry.Name] = append(history.Entries, entry), true
	}
	if len(records) > 0 {
		newest := records[len(records)-1].State.GetChannel(channel)
		history.ActiveRelease, history.StagedRelease = getReleaseName(newest.Active), getReleaseName(newest.Staged)
	}
	return history
}

// newHistoryEntry also returns the release that the record's action concerns, or nil.
func newHistoryEntry(signed *record.Record) (entry HistoryEntry, release *record.Release) {
	state, channel := signed.State, signed.State.GetChannel(signed.State.ActionChannel)
	entry = HistoryEntry{Position: state.Position, Action: state.Action, Operator: state.Operator, Signer: signed.Signer.Name, CreatedAt: state.CreatedAt}
	switch state.Action {
	case record.ActionUpload:
		release, entry.Detail = channel.Uploading, "not committed"
	case record.ActionStage:
		release = channel.Staged
	case record.ActionPublish, record.ActionRollback:
		release = channel.Active
	case record.ActionActivate:
		if release = channel.Active; len(channel.Canaries) > 0 {
			release, entry.Detail = channel.Staged, "canaries: "+describeCanaries(channel.Canaries)
		}
	case record.ActionLimit:
		entry.Detail = fmt.Sprintf("rack ingress %s, rack egress %s, site link %s", FormatBitRate(state.Limits.RackIngressBitsPerSecond),
			FormatBitRate(state.Limits.RackEgressBitsPerSecond), FormatBitRate(state.Limits.SiteLinkBitsPerSecond))
	case record.ActionFormGroup, record.ActionRecoverGroup, record.ActionAddTracker, record.ActionRemoveTracker:
		entry.Detail = "trackers: " + strings.Join(state.Trackers.Addresses, ", ")
	default: // concerns no release
	}
	if release != nil {
		entry.Name, entry.SizeBytes, entry.ManifestDigest = release.Name, release.SizeBytes, release.ManifestDigest.String()
	}
	return entry, release
}

// getReleaseName returns "" if release is nil.
func getReleaseName(release *record.Release) string { return cmp.Or(release, &record.Release{}).Name }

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
