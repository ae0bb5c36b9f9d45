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
	// Outcome is that of the release's rollout; empty if the record concerns no release.
	Outcome Outcome `json:"outcome"`
	// HolderCount counts the nodes whose last report has the committed release
	// complete. A rollback needs one, unless the release is active.
	HolderCount int       `json:"holder_count"`
	CanRollBack bool      `json:"can_roll_back"`
	Detail      string    `json:"detail"`     // the canaries, caps, cordons or trackers, as text
	Operator    string    `json:"operator"`   // as stated by the command
	Signer      string    `json:"signer"`     // the name in the signing certificate
	CreatedAt   time.Time `json:"created_at"` // by the operator's clock
}

// stepActions are those of the records that are no command of their own.
var stepActions = []record.Action{record.ActionFormGroup, record.ActionReserve, record.ActionRenew, record.ActionWithdraw, record.ActionConfirm}

// DescribeHistory describes the records that concern the channel called channelName or the whole fleet. records are in ascending
// order. It lists an upload only while it runs. findOutcome returns what the trackers have recorded about the rollout of a release.
func (s *Snapshot) DescribeHistory(records []*record.Record, channelName string, findOutcome func(*record.Release) Outcome) *History {
	channel := s.DescribeChannel(channelName)
	history := &History{
		FormatVersion: FormatVersion, Channel: channelName, ActiveRelease: channel.ActiveRelease, StagedRelease: channel.StagedRelease, Entries: []HistoryEntry{},
		OtherChannels: slices.DeleteFunc(s.ListChannelNames(), func(name string) bool { return name == channelName }),
	}
	outcomes := listKnownOutcomes(channel, records, findOutcome)
	uploads, holderCounts := s.State.GetChannel(channelName).ListUploads(), map[manifest.Digest]int{}
	for _, signed := range slices.Backward(records) {
		state := &signed.State
		release := findActionRelease(state)
		isEndedUpload := state.Action == record.ActionUpload &&
			!slices.ContainsFunc(uploads, func(upload *record.Release) bool { return release != nil && upload.Position == release.Position })
		if isEndedUpload || slices.Contains(stepActions, state.Action) || state.ActionChannel != "" && state.ActionChannel != channelName {
			continue
		}
		entry := HistoryEntry{
			Position: state.Position, Action: state.Action, Detail: describeAction(state), Operator: state.Operator, Signer: signed.Signer.Name, CreatedAt: state.CreatedAt,
		}
		if release != nil {
			entry.Name, entry.SizeBytes, entry.ManifestDigest = release.Name, release.SizeBytes, release.ManifestDigest.String()
			entry.Outcome = cmp.Or(outcomes[GetRolloutID(release)], findOutcome(release))
		}
		if state.Action == record.ActionUpload {
			uploads = slices.DeleteFunc(uploads, func(upload *record.Release) bool { return upload.Position == release.Position })
		} else if release != nil {
			if _, isCounted := holderCounts[release.ManifestDigest]; !isCounted {
				holderCounts[release.ManifestDigest] = len(s.ListHolders(release.ManifestDigest))
			}
			entry.HolderCount = holderCounts[release.ManifestDigest]
			entry.CanRollBack = entry.HolderCount > 0 || entry.Name == channel.ActiveRelease
		}
		history.Entries = append(history.Entries, entry)
	}
	return history
}

// listKnownOutcomes returns, by rollout ID, the outcomes that the fleet's state and the records show better than findOutcome.
func listKnownOutcomes(channel *Channel, records []*record.Record, findOutcome func(*record.Release) Outcome) map[string]Outcome {
	outcomes := map[string]Outcome{}
	var previous *record.Release
	for _, signed := range records {
		active := signed.State.GetChannel(channel.Name).Active
		if previous != nil && active != nil && active.IsRollback && active.Name != previous.Name && findOutcome(previous) != OutcomeFailed {
			outcomes[GetRolloutID(previous)] = OutcomeRolledBack
		}
		if previous = active; active != nil {
			delete(outcomes, GetRolloutID(active)) // it was staged and activated again
		}
	}
	for _, rollout := range slices.Backward(channel.Rollouts) { // a committed release hides its repeated upload
		// A server that joins later neither reopens a rollout nor fails it. Its failure counts towards no halt.
		if rollout.PhaseCounts[PhaseHalted] > 0 || findOutcome(rollout.Release) != OutcomeSucceeded {
			outcomes[GetRolloutID(rollout.Release)] = rollout.Outcome
		}
	}
	return outcomes
}

// findActionRelease returns the release that the action of state concerns, or nil.
func findActionRelease(state *record.State) *record.Release {
	switch channel := state.GetChannel(state.ActionChannel); {
	case state.Action == record.ActionUpload:
		return channel.GetNewestUpload()
	case state.Action == record.ActionStage, state.Action == record.ActionActivate && len(channel.Canaries) > 0:
		return channel.Staged
	case state.Action == record.ActionPublish, state.Action == record.ActionRollback, state.Action == record.ActionActivate:
		return channel.Active
	default:
		return nil
	}
}

func describeAction(state *record.State) string {
	switch channel := state.GetChannel(state.ActionChannel); state.Action {
	case record.ActionUpload:
		return "not committed"
	case record.ActionActivate:
		if len(channel.Canaries) > 0 {
			return "canaries: " + describeSelectors(channel.Canaries)
		}
	case record.ActionRetryHook:
		return describeSelectors(channel.HookRetrySelectors)
	case record.ActionCordon, record.ActionUncordon:
		return "cordoned: " + cmp.Or(JoinNames(state.CordonedNames, maxListedCount), "none")
	case record.ActionLimit:
		return fmt.Sprintf("rack ingress %s, rack egress %s, site link %s", FormatBitRate(state.Limits.RackIngressBitsPerSecond),
			FormatBitRate(state.Limits.RackEgressBitsPerSecond), FormatBitRate(state.Limits.SiteLinkBitsPerSecond))
	case record.ActionRecoverGroup, record.ActionAddTracker, record.ActionRemoveTracker:
		return "trackers: " + strings.Join(state.Trackers.Addresses, ", ")
	}
	return ""
}

func describeSelectors(selectors []record.Selector) string {
	descriptions := make([]string, len(selectors))
	for index, selector := range selectors {
		fields := slices.DeleteFunc([]string{selector.Site, selector.Rack, selector.Server}, func(field string) bool { return field == "" })
		descriptions[index] = cmp.Or(strings.Join(fields, "/"), "all")
		if selector.Percent > 0 {
			descriptions[index] = fmt.Sprintf("%d%% of %s", selector.Percent, descriptions[index])
		}
	}
	return strings.Join(descriptions, ", ")
}
