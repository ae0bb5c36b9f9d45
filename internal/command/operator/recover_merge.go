package operator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// mergeHistories makes next continue the states of heads, which are in descending order.
// releases are as in RecoveryOptions. The functions of this file perform no I/O.
func mergeHistories(next *record.State, heads []*record.Record, releases []string) error {
	var names record.NameTable
	var revokedSerials []string
	next.Lineage, next.Names, next.RevocationList = record.NewLineage(heads...), nil, nil
	next.Limits, next.CordonedNames = mergeLimits(heads), mergeCordons(heads)
	for _, head := range heads {
		maps.Copy(next.Channels, head.State.Channels) // replaced below
		names, next.Revisions = names.Merge(head.State.Names), next.Revisions.Merge(head.State.Revisions)
		if union := record.MergeNames(revokedSerials, head.RevokedSerials); len(union) > len(revokedSerials) {
			revokedSerials, next.RevocationList = union, append(next.RevocationList, head.State.RevocationList...)
		}
	}
	selectedNames, err := parseReleaseChoices(*next, releases)
	problems := []error{err}
	for _, name := range next.ListChannelNames() {
		var versions []record.Channel
		channelHeads := listChannelHeads(heads, name)
		for _, head := range channelHeads {
			versions = append(versions, head.State.Clone().GetChannel(name))
		}
		if selectedNames[name] == "" {
			problems = append(problems, checkSelectedByCurrentKey(channelHeads, heads[0].State.Position.Generation, name))
		}
		problems = append(problems, editChannel(name, func(channel *channelEdit) error {
			decidingHeads := listDecidingHeads(heads, record.NewChannelSetting(name))
			defer channel.unstageSuperseded(decidingHeads)
			return channel.mergeVersions(append(versions, record.Channel{}), selectedNames[name], decidingHeads) // never empty
		})(next))
	}
	// The names that mergeVersions has bound take precedence. Cordons depend on the order of publication.
	next.Names, next.Action, next.ActionChannel = next.Names.Merge(names).SortLike(names), record.ActionRecoverGroup, ""
	return errors.Join(problems...)
}

// checkSelectedByCurrentKey returns an error if only histories with a replaced key, which may be stolen, activate a release in a channel.
func checkSelectedByCurrentKey(heads []*record.Record, currentGeneration uint64, channelName string) error {
	for _, head := range heads {
		channel := head.State.GetChannel(channelName)
		switch release := cmp.Or(channel.Active, getCanaryRelease(channel)); {
		case release == nil:
		case head.State.Position.Generation == currentGeneration:
			return nil
		default:
			return fmt.Errorf("only a replaced key has selected release %q in channel %q; confirm it with --release %s=NAME, or publish another there first",
				release.Name, channelName, channelName)
		}
	}
	return nil
}

// parseReleaseChoices returns the release name for each channel. A release name may
// contain "=", so the text before it is a channel only if state has that channel.
func parseReleaseChoices(state record.State, choices []string) (map[string]string, error) {
	names := map[string]string{}
	for _, choice := range choices {
		channel, name, hasChannel := strings.Cut(choice, "=")
		if _, isKnown := state.Channels[channel]; !hasChannel || !isKnown {
			channel, name = record.DefaultChannel, choice
		}
		if _, isKnown := state.Channels[channel]; !isKnown || name == "" {
			return nil, fmt.Errorf("--release %q: expected [CHANNEL=]NAME with one of the channels %q", choice, state.ListChannelNames())
		}
		if other, isRepeated := names[channel]; isRepeated && other != name {
			return nil, fmt.Errorf("--release selects both %q and %q for channel %q", other, name, channel)
		}
		names[channel] = name
	}
	return names, nil
}

// checkReleasesActive accepts the --release flags of a repeated recovery, which has no histories left to merge.
func checkReleasesActive(state record.State, choices []string) error {
	names, err := parseReleaseChoices(state, choices)
	for channel, name := range names {
		if active := state.GetChannel(channel).Active; active == nil || name != active.Name && name != qualifyName(active) {
			return fmt.Errorf("--release %q: the fleet has one history, in which that is not the active release of channel %q; "+
				"omit the flag, and then use rollback or activate", name, channel)
		}
	}
	return err
}

// mergeVersions makes c the union of versions, with the release called selectedName active.
// selectedName may be empty if the versions agree. Running publications end. decidingHeads may supersede a staged release.
func (c *channelEdit) mergeVersions(versions []record.Channel, selectedName string, decidingHeads []*record.Record) error {
	c.Channel = versions[0]
	c.Publications = nil
	releases := listMergedReleases(versions)
	if selectedName == "" {
		if err := cmp.Or(c.checkAgreement(versions), c.checkCanariesAgree(versions)); err != nil {
			return err
		}
	}
	for _, version := range versions[1:] {
		c.addVersion(version)
	}
	trimmedVersions := versions
	if selectedName != "" {
		if err := c.selectRelease(releases, versions, selectedName); err != nil {
			return err
		}
		// Positions do not order the commands of two histories, so another's rollback or clear-halt must not apply to this rollout.
		trimmedVersions = c.removeRejectedRollbacks(versions)
		c.replaceHookCommands(versions)
	}
	if len(c.Canaries) == 0 {
		c.Staged = cmp.Or(c.findNewestStaged(versions, decidingHeads), c.Staged)
	}
	// A server switches only to a release above its last activation.
	hasPassedStaged := func(version record.Channel) bool {
		return len(c.Canaries) == 0 && hasActivationAbove(version, c.Staged.Position)
	}
	if c.Staged != nil && (c.Active != nil && c.Staged.Position.Compare(c.Active.Position) <= 0 || slices.ContainsFunc(versions, hasPassedStaged)) {
		c.Staged.Position, c.Staged.ContinuedPosition = c.next.Position, c.Staged.Position
	}
	if c.Staged != nil && c.Active != nil && (c.Staged.Name == c.Active.Name || c.Staged.Position == c.Active.Position) {
		c.Staged, c.Canaries = nil, nil // it stays among the recent releases
	}
	c.continueOtherRollout(c.Active, versions)
	c.continueOtherRollout(c.Staged, versions)
	c.AddEarlierCanaries() // drops those that the active release replaces
	c.keepLastRollback(trimmedVersions...)
	c.rebuildRecent(releases, versions)
	c.mergePastRollouts(trimmedVersions)
	c.endPublications(versions)
	return nil
}

// continueOtherRollout gives release, which may be nil, the failures of its rollout at another position
// in one of versions, unless a version has replaced that rollout. A release that this record moves continues its own.
func (c *channelEdit) continueOtherRollout(release *record.Release, versions []record.Channel) {
	for _, version := range slices.Backward(versions) {
		for _, other := range []*record.Release{version.Active, getCanaryRelease(version)} {
			hasReplaced := func(version record.Channel) bool {
				return slices.ContainsFunc(version.PastRollouts, func(past record.PastRollout) bool { return past.Release.Position == other.Position })
			}
			if isSameRelease(release, other) && release.Position != other.Position && release.Position != c.next.Position && !slices.ContainsFunc(versions, hasReplaced) {
				release.ContinuedPosition = other.Position
			}
		}
	}
}

// removeRejectedRollbacks returns a copy of versions. In it, those that do not select the active release keep only the rollbacks that precede it or the fork.
func (c *channelEdit) removeRejectedRollbacks(versions []record.Channel) (trimmed []record.Channel) {
	isAfterFork := func(rollback *record.Release) bool {
		return slices.ContainsFunc(versions, func(version record.Channel) bool {
			return version.Active != nil && !slices.ContainsFunc(version.ListFallbackCandidates(), func(own *record.Release) bool { return own.Position == rollback.Position })
		})
	}
	for _, version := range versions {
		own, isChosen := findRecent(version, c.Active.Name), isSameRelease(c.Active, version.Active) || isSameRelease(c.Active, version.Staged)
		isRejected := func(release *record.Release) bool {
			return !isChosen && release != nil && release.IsRollback && isAfterFork(release) && (!isSameRelease(c.Active, own) || release.Position.Compare(own.Position) > 0)
		}
		version.PastRollouts = omitRejectedOutcomes(version, versions, isRejected)
		if isRejected(version.Active) {
			version.Active = nil
		}
		if isRejected(version.ReplacedRollback) {
			version.ReplacedRollback = nil
		}
		trimmed = append(trimmed, version)
	}
	return trimmed
}

// omitRejectedOutcomes returns the past rollouts of version without the rollbacks that satisfy
// isRejected, and without the rollouts that one of those has rolled back while another of versions calls them good.
func omitRejectedOutcomes(version record.Channel, versions []record.Channel, isRejected func(*record.Release) bool) (kept []record.PastRollout) {
	successor := version.Active
	for _, past := range version.PastRollouts {
		isGood := func(other record.PastRollout) bool {
			return other.IsGood && other.Release.Position == past.Release.Position
		}
		isOverruled := past.Outcome == string(fleetstatus.OutcomeRolledBack) && isRejected(successor) &&
			slices.ContainsFunc(versions, func(other record.Channel) bool { return slices.ContainsFunc(other.PastRollouts, isGood) })
		if successor = &past.Release; !isOverruled && !isRejected(&past.Release) {
			kept = append(kept, past)
		}
	}
	return kept
}

// endPublications ends the publications of versions, so that no repetition replaces a later release. Those of a version
// that lacks a merged release, or beyond the limit, are superseded. The others stay listed with their ranks, at a position that no command has.
func (c *channelEdit) endPublications(versions []record.Channel) {
	isNew := func(merged, own *record.Release) bool {
		return merged != nil && (own == nil || own.Position != merged.Position)
	}
	for _, version := range versions {
		for _, ended := range version.Publications {
			isListed := slices.ContainsFunc(c.Publications, func(listed record.Publication) bool {
				return listed.ReleaseName == ended.ReleaseName && listed.InheritedRank == ended.GetRank()
			})
			if isNew(c.Active, version.Active) || isNew(c.Staged, version.Staged) || !isListed && len(c.Publications) == record.MaxPublicationCount {
				c.next.Names = c.next.Names.MarkSuperseded(c.next.ActionChannel, ended.ReleaseName)
			} else if !isListed {
				ended.InheritedRank = ended.GetRank()
				ended.Position, ended.Upload = c.next.Position, nil
				c.Publications = append(c.Publications, ended)
			}
		}
	}
}

// mergePastRollouts keeps the newest past rollouts of versions, under the names of rebuildRecent.
func (c *channelEdit) mergePastRollouts(versions []record.Channel) {
	var rollouts []record.PastRollout
	for _, version := range versions {
		for _, rollout := range version.PastRollouts {
			c.disambiguateName(&rollout.Release)
			index := slices.IndexFunc(rollouts, func(other record.PastRollout) bool { return other.Release.Position == rollout.Release.Position })
			switch {
			case c.Active != nil && c.Active.Position == rollout.Release.Position:
			case index < 0:
				rollouts = append(rollouts, rollout)
			case !rollout.IsGood:
				rollouts[index] = rollout
			}
		}
	}
	slices.SortFunc(rollouts, func(a, b record.PastRollout) int { return b.Release.Position.Compare(a.Release.Position) })
	c.PastRollouts = rollouts[:min(len(rollouts), record.MaxPastRolloutCount)]
}

// unstageSuperseded unstages a release without canaries that one of heads has published and no
// longer stages. Otherwise a repetition of its publish command would activate it.
func (c *channelEdit) unstageSuperseded(heads []*record.Record) {
	if c.Active != nil && c.Staged != nil && len(c.Canaries) == 0 && c.isStagingSuperseded(c.Staged.Name, heads) {
		c.Staged = nil // it stays among the recent releases
	}
}

// isStagingSuperseded reports whether one of heads has published the release called name, and does not stage it.
func (c *channelEdit) isStagingSuperseded(name string, heads []*record.Record) bool {
	return slices.ContainsFunc(heads, func(head *record.Record) bool {
		_, isBound := head.State.Names.FindBinding(c.next.ActionChannel, name)
		return isBound && !isNamed(head.State.GetChannel(c.next.ActionChannel).Staged, name)
	})
}

// findNewestStaged returns the highest staged release of versions that
// is not active, has canaries in no version, and is superseded by none of heads, or nil.
func (c *channelEdit) findNewestStaged(versions []record.Channel, heads []*record.Record) (newest *record.Release) {
	for _, version := range versions {
		hasCanaries := func(other record.Channel) bool { return isNamed(getCanaryRelease(other), version.Staged.Name) }
		if version.Staged != nil && !isNamed(c.Active, version.Staged.Name) && !slices.ContainsFunc(versions, hasCanaries) && !c.isStagingSuperseded(version.Staged.Name, heads) {
			newest = selectHigher(newest, version.Staged)
		}
	}
	return newest
}

// listMergedReleases returns the releases of versions: the active and staged ones first, and otherwise the highest position first.
func listMergedReleases(versions []record.Channel) []record.Release {
	var selected, recent []record.Release
	for _, version := range versions {
		recent = append(recent, version.Recent...)
		for _, release := range []*record.Release{version.Active, version.Staged} {
			if release != nil {
				selected = append(selected, *release)
			}
		}
	}
	compareDescending := func(a, b record.Release) int { return b.Position.Compare(a.Position) }
	slices.SortStableFunc(selected, compareDescending)
	slices.SortStableFunc(recent, compareDescending)
	return append(selected, recent...)
}

// getCanaryRelease returns the staged release if any server is to activate it, or nil.
func getCanaryRelease(channel record.Channel) *record.Release {
	if len(channel.Canaries) == 0 {
		return nil
	}
	return channel.Staged
}

// checkAgreement returns an error if two of versions tell a server to run different releases.
func (c *channelEdit) checkAgreement(versions []record.Channel) error {
	var selections []string
	for _, version := range versions {
		var parts []string
		if version.Active != nil {
			parts = append(parts, fmt.Sprintf("%q", qualifyName(version.Active)))
		}
		if canary := getCanaryRelease(version); canary != nil {
			parts = append(parts, fmt.Sprintf("canaries of %q", qualifyName(canary)))
		}
		if len(parts) > 0 {
			selections = record.MergeNames(selections, []string{strings.Join(parts, " with ")})
		}
	}
	if len(selections) <= 1 {
		return nil
	}
	return fmt.Errorf("the histories select different releases in channel %q: %s; choose one with --release %s=NAME, "+
		"where the digest after \"~\" is needed only if two have one name", c.next.ActionChannel, strings.Join(selections, ", or "), c.next.ActionChannel)
}

// checkCanariesAgree returns an error if two of versions have different canaries on different rollouts
// of the active release. One of those rollouts may have recalled a canary that the other version still has.
func (c *channelEdit) checkCanariesAgree(versions []record.Channel) error {
	versions = slices.DeleteFunc(slices.Clone(versions), func(version record.Channel) bool { return version.Active == nil })
	for _, version := range versions {
		for _, other := range versions {
			isMissing := func(canary record.Selector) bool { return !slices.Contains(other.Canaries, canary) }
			if version.Active.Position != other.Active.Position && slices.ContainsFunc(version.Canaries, isMissing) {
				return fmt.Errorf("the histories select different canaries in channel %q; recall all of them with --release %s=%s, and then stage their release again",
					c.next.ActionChannel, c.next.ActionChannel, version.Active.Name)
			}
		}
	}
	return nil
}

// addVersion keeps the higher of two releases, except that a staged one with canaries takes precedence.
func (c *channelEdit) addVersion(other record.Channel) {
	c.Active = selectHigher(c.Active, other.Active)
	c.Staged = cmp.Or(selectHigher(getCanaryRelease(c.Channel), getCanaryRelease(other)), selectHigher(c.Staged, other.Staged))
	c.AddEarlierCanaries(other.EarlierCanaries...)
	c.mergeHookCommands(other)
	for _, canary := range other.Canaries {
		if !slices.Contains(c.Canaries, canary) {
			c.Canaries = append(c.Canaries, canary)
		}
	}
}

// selectRelease makes the one of releases called name active on every server.
func (c *channelEdit) selectRelease(releases []record.Release, versions []record.Channel, name string) error {
	var selected *record.Release
	var knownNames []string
	for _, release := range releases {
		switch knownNames = append(knownNames, release.Name); {
		case name != release.Name && name != qualifyName(&release):
		case selected == nil:
			selected = &release
		case !isSameRelease(selected, &release):
			return fmt.Errorf("--release %q is ambiguous in channel %q; choose %q or %q", name, c.next.ActionChannel, qualifyName(selected), qualifyName(&release))
		}
	}
	if selected == nil {
		return fmt.Errorf("--release %q: the recent releases of channel %q are %q", name, c.next.ActionChannel, record.MergeNames(knownNames))
	}
	// Only a rollback that is still in effect on its side passes a pause.
	selected.IsRollback = selected.IsRollback && slices.ContainsFunc(versions, func(version record.Channel) bool { return isSameRelease(version.Active, selected) })
	// Its own position spares the servers that run it another activation, but reaches none that has activated a higher one.
	if slices.ContainsFunc(versions, func(version record.Channel) bool { return hasActivationAbove(version, selected.Position) }) {
		selected.Position, selected.ContinuedPosition = c.next.Position, selected.Position
	}
	selected.SelectedPosition, selected.SkipsRehash, selected.IsOnlyStaged = c.next.Position, false, false
	if len(c.Canaries) > 0 {
		c.Staged = nil // as after a rollback, since activate would not see the canaries' failures
	}
	c.Active, c.Canaries = selected, nil
	return nil
}

// hasActivationAbove reports whether a server that follows version may have activated a release above position.
func hasActivationAbove(version record.Channel, position record.Position) bool {
	isAbove := func(release *record.Release) bool { return release != nil && release.Position.Compare(position) > 0 }
	// A canary that has reverted needs no new position to stay under the active release of its own version.
	countsReverted := version.Active == nil || version.Active.Position != position
	return isAbove(version.Active) || isAbove(getCanaryRelease(version)) || countsReverted && version.RehashPosition.Compare(position) > 0 ||
		slices.ContainsFunc(version.EarlierCanaries, func(canary record.EarlierCanary) bool { return isAbove(&canary.Release) }) ||
		// Before version 4, a record did not say which replaced releases had canaries. EarlierCanaries
		// also omits those that have reverted, whose canary steps remain in SelectedPosition and RehashPosition.
		slices.ContainsFunc(version.Recent, func(recent record.Release) bool {
			hasHadCanaries := countsReverted && recent.SelectedPosition.Compare(recent.Position) > 0
			return isAbove(&recent) && (!recent.IsOnlyStaged || hasHadCanaries) && !isNamed(version.Staged, recent.Name)
		})
}

// disambiguateName gives release its qualified name if another recent release has taken its own.
func (c *channelEdit) disambiguateName(release *record.Release) {
	if other := findRecent(c.Channel, release.Name); other != nil && !isSameRelease(other, release) {
		release.Name = qualifyName(release)
	}
}

// rebuildRecent lists releases after the active and the staged one, and binds their names.
func (c *channelEdit) rebuildRecent(releases []record.Release, versions []record.Channel) {
	c.Recent = nil
	for _, release := range append(listMergedReleases([]record.Channel{c.Channel}), releases...) {
		c.disambiguateName(&release)
		if findRecent(c.Channel, release.Name) == nil {
			release.IsOnlyStaged = !isNamed(c.Active, release.Name) &&
				!slices.ContainsFunc(versions, func(version record.Channel) bool { return wasActivated(version.Recent, release.Position) })
			c.Recent, c.next.Names = append(c.Recent, release), c.next.Names.Bind(c.next.ActionChannel, release)
		}
	}
	c.trimRecent() // the trackers' history has the others
}

// wasActivated reports whether one of recent is at position, and has been active.
func wasActivated(recent []record.Release, position record.Position) bool {
	return slices.ContainsFunc(recent, func(release record.Release) bool { return release.Position == position && !release.IsOnlyStaged })
}

func qualifyName(release *record.Release) string {
	return record.QualifyName(release.Name, release.ManifestDigest)
}
