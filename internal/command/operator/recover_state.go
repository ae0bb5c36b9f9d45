package operator

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
)

// discardHistories makes next, which has the state of selected, a descendant of each of heads. From the other
// heads it takes only revocations, releases and their names. It performs no I/O.
func discardHistories(next *record.State, selected *record.Record, heads []*record.Record, options RecoveryOptions) error {
	next.Lineage, next.SelectedHistoryID = record.NewLineage(heads...), selected.GetHistoryID()
	next.Position.Nonce = max(next.Position.Nonce, movedNonceStep*(record.MaxEarlierCanaryCount+2))
	discarded, revokedSerials := slices.DeleteFunc(slices.Clone(heads), func(head *record.Record) bool { return head == selected }), selected.RevokedSerials
	var discardedNames []record.NameTable
	for _, head := range discarded {
		next.Names, discardedNames = next.Names.MergeDiscarded(head.State.Names), append(discardedNames, head.State.Names)
		if union := record.MergeNames(revokedSerials, head.RevokedSerials); len(union) > len(revokedSerials) {
			revokedSerials, next.RevocationList = union, append(next.RevocationList, head.State.RevocationList...)
		}
	}
	releaseNames, err := parseReleaseChoices(listChannelNames(heads), options.Releases)
	problems := []error{err}
	for _, name := range listChannelNames(heads) {
		var versions []record.Channel
		var lastActivation record.Position
		for _, head := range discarded {
			versions = append(versions, head.State.GetChannel(name))
			if !areChannelsEqual(selected.State.GetChannel(name), head.State.GetChannel(name)) {
				lastActivation = selectHigherPosition(lastActivation, computeActivationBound(head, name))
			}
		}
		if releaseNames[name] != "" { // It also applies to the canaries of the selected history.
			lastActivation = selectHigherPosition(lastActivation, computeActivationBound(selected, name))
		}
		problems = append(problems, editChannel(name, func(channel *channelEdit) error {
			return channel.discardVersions(recoveryInputs{selected: selected, discarded: discarded, records: options.records}, versions, releaseNames[name], lastActivation, options)
		})(next))
	}
	next.Names = next.Names.MarkDiscarded(selected.State.Names, discardedNames, next.Position)
	for _, head := range discarded {
		next.Names = next.Names.MarkDiscardedSelections(selected, head, next.Position)
	}
	next.Action, next.ActionChannel = record.ActionRecoverGroup, ""
	return errors.Join(problems...)
}

// discardVersions adds the releases of versions to c, and activates the one called releaseName, unless that is empty.
// inputs.selected is the head of the history of c. Servers may have activated releases up to lastActivation.
func (c *channelEdit) discardVersions(inputs recoveryInputs, versions []record.Channel, releaseName string, lastActivation record.Position, options RecoveryOptions) error {
	own, selected := c.Channel, inputs.selected
	allVersions := append([]record.Channel{own}, versions...)
	releases := c.bindReleases(allVersions)
	if releaseName != "" {
		if err := c.selectRelease(releases, releaseName); err != nil {
			return err
		}
		if own.Active != nil && !isSameRelease(own.Active, c.Active) {
			c.AddPastRollout(options.evidence.describeReplacement(selected, c.next.ActionChannel, c.Active))
		}
	}
	// Nodes delete the releases of a channel that has none active or staged.
	if index := slices.IndexFunc(releases, func(release record.Release) bool {
		binding, _ := selected.State.Names.FindBinding(c.next.ActionChannel, release.Name)
		return !binding.HasContent()
	}); index >= 0 && getTarget(c.Channel) == nil {
		c.Staged = new(releases[index])
		c.Staged.IsRollback = false
	}
	c.endPublications(allVersions)
	c.updateMoves(inputs, c.moveReleasesAbove(lastActivation, releaseName != ""))
	if releaseName != "" {
		c.keepLastRollback(own)
	}
	c.Recent = nil
	for _, release := range append(listTargets(c.Channel), releases...) {
		if findRecent(c.Channel, release.Name) == nil {
			// What only a discarded history has activated displaces no rollback release of the selected one.
			release.IsOnlyStaged = !isNamed(c.Active, release.Name) &&
				!slices.ContainsFunc(own.Recent, func(other record.Release) bool { return other.Name == release.Name && !other.IsOnlyStaged })
			c.Recent = append(c.Recent, release)
		}
		if c.RetainedCount > 0 && !c.IsRetained(&release) {
			c.Retained = append(c.Retained, release)
		}
	}
	c.trimRecent() // the trackers' history has the others
	return nil
}

// listTargets returns the staged and the active release, where they exist.
func listTargets(channel record.Channel) (releases []record.Release) {
	for _, release := range []*record.Release{channel.Staged, channel.Active} {
		if release != nil {
			releases = append(releases, *release)
		}
	}
	return releases
}

// bindReleases returns the recent releases of versions: those of the first, the active ones of the others, and then the highest position first.
// One whose name is bound to other content is renamed to NAME~DIGEST.
func (c *channelEdit) bindReleases(versions []record.Channel) []record.Release {
	var active, others []record.Release
	for index, version := range versions {
		for _, release := range version.Recent {
			list := &others
			if index == 0 || isNamed(version.Active, release.Name) {
				list = &active
			}
			if binding, _ := c.next.Names.FindBinding(c.next.ActionChannel, release.Name); binding.HasContent() && !binding.Matches(release) {
				release.Name = qualifyName(&release)
			}
			*list, c.next.Names = append(*list, release), c.next.Names.Bind(c.next.ActionChannel, release)
		}
	}
	slices.SortStableFunc(others, func(a, b record.Release) int { return b.Position.Compare(a.Position) })
	return append(active, others...)
}

// selectRelease makes the one of releases called name active on every server.
func (c *channelEdit) selectRelease(releases []record.Release, name string) error {
	index := slices.IndexFunc(releases, func(release record.Release) bool { return matchesName(&release, name) })
	if index < 0 {
		var knownNames []string
		for _, release := range releases {
			knownNames = append(knownNames, release.Name)
		}
		return fmt.Errorf("--release %q: the recent releases of channel %q are %q", name, c.next.ActionChannel, record.MergeNames(knownNames))
	}
	selected, wasActive := releases[index], matchesName(c.Active, name)
	selected.IsRollback = wasActive && c.Active.IsRollback // Only a rollback that is still in effect passes a pause.
	selected.SelectedPosition, selected.SkipsRehash, selected.IsOnlyStaged = c.next.Position, false, false
	if len(c.Canaries) > 0 || !wasActive {
		c.Staged = nil // as after a rollback
	}
	c.Active, c.Canaries, c.EarlierCanaries = &selected, nil, nil
	return nil
}

// endPublications ends the publications of versions, so that no repetition replaces a later release. Those of a version
// that lacks a selected release, or beyond the limit, are superseded. The others stay listed with their ranks, at a position that no command has.
func (c *channelEdit) endPublications(versions []record.Channel) {
	isNew := func(selected, own *record.Release) bool {
		return selected != nil && (own == nil || own.Position != selected.Position)
	}
	c.Publications = nil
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
