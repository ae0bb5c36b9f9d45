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
	// RetainedReleases are those that the origins keep, the last committed first.
	RetainedReleases []string `json:"retained_releases"`
	OtherChannels    []string `json:"other_channels"`
	// Deployment is set if the command names a release.
	Deployment *Deployment `json:"deployment,omitempty"`
}

// HistoryEntry describes one signed record. If the trackers no longer store that, it lacks Operator, Signer and CreatedAt.
type HistoryEntry struct {
	Position record.Position `json:"position"`
	Action   record.Action   `json:"action"`
	// Name, SizeBytes and ManifestDigest describe the release that Action concerns, if any.
	Name           string   `json:"name"`
	SizeBytes      int64    `json:"size_bytes"`
	ManifestDigest string   `json:"manifest_digest"`
	Variants       []string `json:"variants,omitempty"`
	// Outcome is that of the release's rollout; empty if the record concerns no release.
	Outcome Outcome `json:"outcome"`
	// HolderCount counts the results of Snapshot.ListChannelHolders. An origin counts once it has every variant that any node holds.
	HolderCount int       `json:"holder_count"`
	CanRollBack bool      `json:"can_roll_back"`
	Detail      string    `json:"detail"`     // the canaries, caps, cordons or trackers, as text
	Operator    string    `json:"operator"`   // as stated by the command
	Signer      string    `json:"signer"`     // the display name of the signing certificate
	CreatedAt   time.Time `json:"created_at"` // by the operator's clock
}

// stepActions are those of the records that are no command of their own.
var stepActions = []record.Action{record.ActionFormGroup, record.ActionReserve, record.ActionRenew, record.ActionWithdraw, record.ActionConfirm}

// DescribeHistory describes the records that concern the channel called channelName or the whole fleet, and every
// other release that the newest record names. records are in ascending order. It lists an upload only while it runs.
func (s *Snapshot) DescribeHistory(records []*record.Record, channelName string, findOutcome OutcomeFinder) *History {
	channel, outcomes := s.State.GetChannel(channelName), s.newOutcomeTable(records, channelName, findOutcome)
	history := &History{
		FormatVersion: FormatVersion, Channel: channelName, ActiveRelease: getReleaseName(channel.Active), StagedRelease: getReleaseName(channel.Staged), Entries: []HistoryEntry{},
		OtherChannels: slices.DeleteFunc(s.ListChannelNames(), func(name string) bool { return name == channelName }),
	}
	history.RetainedReleases = []string{}
	for _, release := range channel.ListRetained() {
		history.RetainedReleases = append(history.RetainedReleases, release.Name)
	}
	uploads, holderCounts, isListed := channel.ListUploads(), map[manifest.Digest]int{}, map[record.Position]bool{}
	addEntry := func(entry HistoryEntry, release *record.Release) {
		if release != nil {
			entry.Name, entry.SizeBytes, entry.ManifestDigest = release.Name, release.SizeBytes, release.ManifestDigest.String()
			entry.Variants = release.ListVariantNames()
			entry.Outcome, isListed[release.Position] = outcomes.getOutcome(release), true
		}
		if release != nil && entry.Action != record.ActionUpload {
			if _, isCounted := holderCounts[release.ManifestDigest]; !isCounted {
				holderCounts[release.ManifestDigest] = s.countFullHolders(channelName, release)
			}
			entry.HolderCount = holderCounts[release.ManifestDigest]
			entry.CanRollBack = canRollBack(channel, release.Name, entry.HolderCount) || release.HasVariants() && canRollBack(channel, release.Name, s.countHolders(channelName, release))
		}
		history.Entries = append(history.Entries, entry)
	}
	for index, signed := range slices.Backward(records) {
		state := &signed.State
		release := findActionRelease(state)
		if state.Action == record.ActionUpload {
			release = findAnnouncedUpload(records, index)
		}
		isUploadOf := func(upload *record.Release) bool { return release != nil && upload.Position == release.Position }
		isEndedUpload := state.Action == record.ActionUpload && !slices.ContainsFunc(uploads, isUploadOf)
		isListed[state.Position] = state.Action != record.ActionRecoverGroup // A recovery may move a release to its own position.
		if isEndedUpload || slices.Contains(stepActions, state.Action) || state.ActionChannel != "" && state.ActionChannel != channelName {
			continue
		}
		if state.Action == record.ActionUpload {
			uploads = slices.DeleteFunc(uploads, isUploadOf)
		}
		addEntry(HistoryEntry{
			Position: state.Position, Action: state.Action, Detail: describeRecord(records, index), Operator: state.Operator, Signer: signed.Signer.GetDisplayName(), CreatedAt: state.CreatedAt,
		}, release)
	}
	for _, upload := range uploads {
		addEntry(HistoryEntry{Position: upload.Position, Action: record.ActionUpload, Detail: describeAction(&record.State{Action: record.ActionUpload})}, upload)
	}
	for _, release := range slices.Concat(outcomes.activated, listPointers(channel.Recent), listPointers(channel.Retained)) {
		if !isListed[release.Position] {
			entry := HistoryEntry{Position: release.Position, Action: inferAction(channel, release)}
			if failed := FindRolledBackRelease(channel, release); failed != nil {
				entry.Detail = "by the plan of " + failed.Name
			}
			addEntry(entry, release)
		}
	}
	slices.SortStableFunc(history.Entries, func(a, b HistoryEntry) int { return b.Position.Compare(a.Position) })
	return history
}

// canRollBack reports whether the rollback command accepts the committed release called name.
func canRollBack(channel record.Channel, name string, holderCount int) bool {
	return name == getReleaseName(channel.Active) || holderCount > 0 && name != getReleaseName(channel.Staged) && cmp.Or(channel.Active, channel.Staged) != nil
}

// inferAction returns the action to list for release, whose record is no longer stored.
func inferAction(channel record.Channel, release *record.Release) record.Action {
	switch {
	case release.IsRollback:
		return record.ActionRollback
	case channel.Staged != nil && release.Position == channel.Staged.Position:
		return record.ActionStage
	default:
		return record.ActionPublish
	}
}

// addsCanaries reports whether state, of record.ActionActivate, concerns the staged release. Otherwise it has promoted that, or skipped the steps of the active one.
func addsCanaries(state *record.State) bool {
	channel := state.GetChannel(state.ActionChannel)
	plan := channel.GetPlan()
	return len(channel.Canaries) > 0 && (plan == nil || len(plan.Steps) > 0 || channel.Staged.SelectedPosition == state.Position)
}

// findAnnouncedUpload returns the upload that records[index] has added or changed, or nil.
func findAnnouncedUpload(records []*record.Record, index int) *record.Release {
	channelName := records[index].State.ActionChannel
	var earlierUploads []*record.Release
	if index > 0 {
		earlierUploads = records[index-1].State.GetChannel(channelName).ListUploads()
	}
	for _, upload := range slices.Backward(records[index].State.GetChannel(channelName).ListUploads()) {
		if !slices.ContainsFunc(earlierUploads, func(earlier *record.Release) bool {
			return earlier.Position == upload.Position && earlier.ManifestDigest == upload.ManifestDigest
		}) {
			return upload
		}
	}
	return nil
}

// findActionRelease returns the release that the action of state concerns, or nil.
func findActionRelease(state *record.State) *record.Release {
	switch channel := state.GetChannel(state.ActionChannel); {
	case state.Action == record.ActionUpload && len(channel.ListUploads()) == 1: // Of several, only findAnnouncedUpload can select one.
		return channel.GetNewestUpload()
	case state.Action == record.ActionStage, state.Action == record.ActionActivate && addsCanaries(state):
		return channel.Staged
	case state.Action == record.ActionPublish, state.Action == record.ActionDeploy, state.Action == record.ActionRollback, state.Action == record.ActionActivate:
		return channel.Active
	default:
		return nil
	}
}

// DescribeCommand returns the release that the action of state concerns, or nil, and the arguments of that action as text.
func DescribeCommand(state *record.State) (release *record.Release, detail string) {
	return findActionRelease(state), describeAction(state)
}

// describeRecord returns the HistoryEntry.Detail of records[index].
func describeRecord(records []*record.Record, index int) string {
	if records[index].State.Action != record.ActionRevoke {
		return describeAction(&records[index].State)
	}
	var previous *record.Record
	if index > 0 {
		previous = records[index-1]
	}
	return "serials: " + JoinNames(records[index].ListNewRevocations(previous), maxListedCount)
}

func describeAction(state *record.State) string {
	switch channel := state.GetChannel(state.ActionChannel); state.Action {
	case record.ActionUpload:
		return "not committed"
	case record.ActionActivate:
		if addsCanaries(state) {
			return "canaries: " + describeSelectors(channel.Canaries)
		} else if channel.Staged != nil {
			return "skips the steps of the plan"
		}
	case record.ActionDeploy:
		var steps []string
		for _, step := range cmp.Or(channel.GetPlan(), &record.Plan{}).Steps {
			steps = append(steps, describeSelectors(step))
		}
		return "steps: " + strings.Join(append(steps, "all"), "; ")
	case record.ActionRetryHook:
		return describeSelectors(channel.HookRetrySelectors)
	case record.ActionCordon, record.ActionUncordon:
		return "cordoned: " + cmp.Or(JoinNames(state.CordonedNames, maxListedCount), "none")
	case record.ActionLimit:
		return fmt.Sprintf("rack ingress %s, rack egress %s, site link %s", FormatBitRate(state.Limits.RackIngressBitsPerSecond),
			FormatBitRate(state.Limits.RackEgressBitsPerSecond), FormatBitRate(state.Limits.SiteLinkBitsPerSecond))
	case record.ActionDeleteRelease:
		return "releases: " + JoinNames(state.DeletedNames, maxListedCount)
	case record.ActionRemoveNode:
		return "nodes: " + JoinNames(state.RemovedNames, maxListedCount)
	case record.ActionFormGroup, record.ActionRecoverGroup, record.ActionAddTracker, record.ActionRemoveTracker:
		return "trackers: " + strings.Join(state.Trackers.Addresses, ", ")
	}
	return ""
}

func describeSelectors(selectors []record.Selector) string {
	descriptions := make([]string, len(selectors))
	for index, selector := range selectors {
		fields := slices.DeleteFunc([]string{selector.Site, selector.Rack, selector.Server}, func(field string) bool { return field == "" })
		descriptions[index] = cmp.Or(strings.Join(fields, "/"), "all")
		if selector.Labels != "" {
			descriptions[index] += " with " + string(selector.Labels)
		}
		if selector.Percent > 0 {
			descriptions[index] = fmt.Sprintf("%d%% of %s", selector.Percent, descriptions[index])
		}
	}
	return strings.Join(descriptions, ", ")
}
