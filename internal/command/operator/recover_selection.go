package operator

import (
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
)

// The functions of this file select one of a fleet's histories, and discard the others. They perform no I/O.

// selectHistory returns the highest of heads, which are in descending order, that options permit. It passes over
// one that has only been recovered since its fork from another. records are those that the trackers have.
func selectHistory(heads, records []*record.Record, options RecoveryOptions) (*record.Record, error) {
	releaseNames, err := parseReleaseChoices(listChannelNames(heads), options.Releases)
	if err != nil {
		return nil, err
	}
	listCandidates := func(getRelease func(record.Channel) *record.Release) []*record.Record {
		return slices.DeleteFunc(slices.Clone(heads), func(head *record.Record) bool {
			return !head.Includes(options.Backup) || !hasReleases(head, releaseNames, getRelease)
		})
	}
	candidates := listCandidates(func(channel record.Channel) *record.Release { return channel.Active })
	if len(candidates) == 0 && len(heads) > 1 { // No record follows the rollback of a plan.
		candidates = listCandidates(record.Channel.GetPlanRollback)
	}
	switch {
	case len(candidates) == 0:
		reason := fmt.Sprintf("no history has the active releases %q; omit --release, and then use rollback or activate", options.Releases)
		return nil, &SelectionError{Reason: reason, Histories: describeHistories(heads, nil, records)}
	case hasSeveralFleets(candidates):
		reason := "the histories began separately; select one with --release [CHANNEL=]NAME or --backup, or stop the nodes of the others"
		return nil, &SelectionError{Reason: reason, Histories: describeHistories(heads, nil, records)}
	}
	selected := candidates[0]
	for _, other := range candidates[1:] {
		if other.Signer.Generation == selected.Signer.Generation && isOnlyRecovered(selected, other, records) {
			selected = other
		}
	}
	return selected, nil
}

// isOnlyRecovered reports whether records show that other lacks no command of head whose effect a recovery would discard.
func isOnlyRecovered(head, other *record.Record, records []*record.Record) bool {
	keptActions := []record.Action{record.ActionRecoverGroup, record.ActionConfirm, record.ActionAddTracker, record.ActionRemoveTracker, record.ActionRevoke}
	isKept := map[record.Digest]bool{}
	for _, stored := range append(slices.Clip(records), head) {
		if slices.Contains(keptActions, stored.State.Action) && head.DescendsFrom(stored) && !other.DescendsFrom(stored) {
			isKept[stored.Digest] = true
		}
	}
	return len(isKept) == head.CountCommandsMissingFrom(other)
}

func hasSeveralFleets(heads []*record.Record) bool {
	return slices.ContainsFunc(heads[1:], func(head *record.Record) bool { return !head.SharesAncestryWith(heads[0]) })
}

// hasReleases reports whether each of releaseNames, by channel, is the NAME or NAME~DIGEST of the active release of head, or of the result of getRelease.
func hasReleases(head *record.Record, releaseNames map[string]string, getRelease func(record.Channel) *record.Release) bool {
	for channelName, name := range releaseNames {
		if channel := head.State.GetChannel(channelName); !matchesName(channel.Active, name) && !matchesName(getRelease(channel), name) {
			return false
		}
	}
	return true
}

// discardHistories makes next, which has the state of selected, replace each of heads. It keeps their revocations, and retains their releases.
func discardHistories(next *record.State, selected *record.Record, heads []*record.Record) {
	next.Lineage, next.SelectedHistoryID = record.NewLineage(heads...), selected.GetHistoryID()
	revokedSerials := selected.RevokedSerials
	for _, head := range heads {
		if union := record.MergeNames(revokedSerials, head.RevokedSerials); len(union) > len(revokedSerials) {
			revokedSerials, next.RevocationList = union, append(next.RevocationList, head.State.RevocationList...)
		}
		for _, channelName := range head.State.ListChannelNames() {
			retainDiscarded(next, channelName, head.State.GetChannel(channelName).ListRetained())
		}
	}
}

// retainDiscarded appends those of releases that next has never committed to its retained ones, since their sources may be gone.
// The next commit drops them first. One whose name has other content is listed as NAME~DIGEST.
func retainDiscarded(next *record.State, channelName string, releases []record.Release) {
	channel := next.GetChannel(channelName)
	for _, release := range releases {
		binding, _ := next.Names.FindBinding(channelName, release.Name)
		if channel.LacksRetainedList() || channel.IsRetained(&release) || binding.HasDigest(release.ManifestDigest) {
			continue
		}
		if release.IsOnlyStaged = true; binding.HasContent() || channel.FindCommittedRelease(release.Name) != nil {
			release.Name = qualifyName(&release)
		}
		channel.Retained, channel.RetainedCount = append(channel.Retained, release), channel.GetRetainedCount()
		next.Channels[channelName] = channel
	}
}

// listLaterReleases returns Recovery.KeptDiscardedReleases. A server switches only to a higher position, which is P4.
func listLaterReleases(selected *record.Record, heads []*record.Record) map[string]string {
	names := map[string]string{}
	for _, head := range heads {
		for channelName, channel := range head.State.Channels {
			own, activated := selected.State.GetChannel(channelName), []*record.Release{channel.GetPlanRollback(), channel.Active}
			if len(channel.Canaries) > 0 {
				activated = append(activated, channel.Staged)
			}
			for _, release := range activated {
				isLater := release != nil && (own.Active == nil || release.Position.Compare(own.Active.Position) > 0)
				isOwn := func(other *record.Release) bool { return other != nil && other.Position == release.Position }
				if isLater && !slices.ContainsFunc(append(own.ListPinned(), own.GetPlanRollback()), isOwn) && !isSameRelease(release, own.Active) {
					names[channelName] = release.Name
				}
			}
		}
	}
	return names
}

func listChannelNames(heads []*record.Record) (names []string) {
	for _, head := range heads {
		names = record.MergeNames(names, head.State.ListChannelNames())
	}
	return names
}

// parseReleaseChoices returns the release name for each channel. A release name may
// contain "=", so the text before it is a channel only if it is one of channelNames.
func parseReleaseChoices(channelNames, choices []string) (map[string]string, error) {
	names := map[string]string{}
	for _, choice := range choices {
		channel, name, hasChannel := strings.Cut(choice, "=")
		if !hasChannel || !slices.Contains(channelNames, channel) {
			channel, name = record.DefaultChannel, choice
		}
		if !slices.Contains(channelNames, channel) || name == "" {
			return nil, fmt.Errorf("--release %q: expected [CHANNEL=]NAME with one of the channels %q", choice, channelNames)
		}
		if other, isRepeated := names[channel]; isRepeated && other != name {
			return nil, fmt.Errorf("--release selects both %q and %q for channel %q", other, name, channel)
		}
		names[channel] = name
	}
	return names, nil
}

// matchesName reports whether name is NAME or NAME~DIGEST of release, which may be nil.
func matchesName(release *record.Release, name string) bool {
	return release != nil && (name == release.Name || name == qualifyName(release))
}

func qualifyName(release *record.Release) string {
	return record.QualifyName(release.Name, release.ManifestDigest)
}
