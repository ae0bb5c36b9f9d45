package operator

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// channelEdit is one channel of the state that a command is about to sign. Its
// methods are the state transitions. They perform no I/O and read no clock.
type channelEdit struct {
	record.Channel

	next *record.State // at the position of the new record
	// isLapsed reports whether the trackers consider the lease of a publication lapsed. It may be nil.
	isLapsed func(record.Publication) bool
	// reserved is the channel at the command's reservation, or zero.
	reserved record.Channel
	// wasNameUnused is set if the name of the command's release was neither committed nor superseded at its reservation.
	wasNameUnused bool
	// getSnapshot returns the fleet's status, or nil. It may be nil itself.
	getSnapshot func() *fleetstatus.Snapshot
	// plan, if set, is the one under which the command activates its release.
	plan *record.Plan
	// treeDigest is that of the release which the command publishes, or zero.
	treeDigest manifest.Digest
}

// editChannel returns the change that applies edit to the channel called name.
func editChannel(name string, edit func(*channelEdit) error) stateChange {
	return func(next *record.State) error {
		next.ActionChannel = name
		channel := &channelEdit{Channel: next.GetChannel(name), next: next}
		err := edit(channel)
		if next.Channels[name] = channel.Channel; channel.IsEmpty() {
			delete(next.Channels, name)
		}
		return err
	}
}

// addPublication ranks a publication after every earlier record, or with a listed attempt of the same name.
// At the limit, it displaces the first interrupted one, or else the one that was renewed least recently.
func (c *channelEdit) addPublication(releaseName string) {
	inheritedRank := findAttemptRank(c.listEarlierAttempts(releaseName, c.next.Position))
	if len(c.Publications) == record.MaxPublicationCount {
		displaced := slices.MinFunc(c.Publications, func(a, b record.Publication) int { return a.RenewedPosition.Compare(b.RenewedPosition) })
		if index := slices.IndexFunc(c.Publications, func(other record.Publication) bool { return other.IsInterrupted }); index >= 0 {
			displaced = c.Publications[index]
		}
		index := slices.Index(c.Publications, displaced) // Those that one recovery has ended share a position.
		c.Publications = slices.Delete(c.Publications, index, index+1)
		// Without a rank, the repetition of an ended command could replace a later release. A killed one is still live.
		if displaced.ReleaseName != releaseName && len(c.listEarlierAttempts(displaced.ReleaseName, c.next.Position)) == 0 {
			c.next.Names = c.next.Names.MarkSuperseded(c.next.ActionChannel, displaced.ReleaseName)
		}
	}
	c.next.Action = record.ActionReserve
	c.Publications = append(c.Publications, record.Publication{
		ReleaseName: releaseName, Position: c.next.Position, InheritedRank: inheritedRank, RenewedPosition: c.next.Position,
	})
}

// findPublication returns the publication at position, or nil if it has ended.
func (c *channelEdit) findPublication(position record.Position) *record.Publication {
	if index := slices.IndexFunc(c.Publications, func(publication record.Publication) bool { return publication.Position == position }); index >= 0 {
		return &c.Publications[index]
	}
	return nil
}

// removePublications keeps an empty list nil, as a decoded record has it.
func (c *channelEdit) removePublications(isRemoved func(record.Publication) bool) {
	if c.Publications = slices.DeleteFunc(c.Publications, isRemoved); len(c.Publications) == 0 {
		c.Publications = nil
	}
}

// renewPublication restarts the lease of the publication at position.
func (c *channelEdit) renewPublication(position record.Position, releaseName string) error {
	publication := c.findPublication(position)
	if publication == nil {
		return c.explainEnd(position, releaseName)
	}
	c.next.Action, publication.RenewedPosition = record.ActionRenew, c.next.Position
	return nil
}

// announceUpload lets servers download release before the publication at position commits it.
func (c *channelEdit) announceUpload(position record.Position, release record.Release) error {
	c.next.Action = record.ActionUpload
	switch publication := c.findPublication(position); {
	case c.isTargetName(release.Name): // commitRelease compares the content.
	case publication == nil:
		return c.explainEnd(position, release.Name)
	default:
		release.Position, release.SelectedPosition = position, position
		release = c.setDraftDigests(position, release)
		publication.Upload = &release
		c.correctRank(publication, release)
	}
	return nil
}

// withdrawPublication removes the publication at position, and no other.
func (c *channelEdit) withdrawPublication(position record.Position) {
	c.next.Action = record.ActionWithdraw
	c.removePublications(func(publication record.Publication) bool { return publication.Position == position })
}

// interruptPublication ends the lease of the publication at position, but keeps its rank.
func (c *channelEdit) interruptPublication(position record.Position) {
	if publication := c.findPublication(position); publication != nil {
		c.next.Action, publication.IsInterrupted = record.ActionWithdraw, true
	}
}

// commitRelease ends the publication at position by making release active or staged.
func (c *channelEdit) commitRelease(position record.Position, release record.Release, isStaged bool) error {
	isActive, isPromoted := isNamed(c.Active, release.Name), isNamed(c.Staged, release.Name) && !isStaged
	isInEffect := isActive || isNamed(c.Staged, release.Name) && isStaged
	if !isInEffect && c.findPublication(position) == nil {
		return c.explainEnd(position, release.Name)
	}
	if c.wasNameUnused { // The publication is still listed, so a mark concerns another attempt.
		c.next.Names = c.next.Names.UnmarkSuperseded(c.next.ActionChannel, release.Name)
	}
	if err := c.checkFiles(release, c.treeDigest, isStaged); err != nil {
		return err
	}
	release = c.setDraftDigests(position, release)
	// A repeated command ends no other publication.
	if isInEffect || isStaged && c.isNameUsed(release.Name) {
		c.withdrawPublication(position)
		c.next.Action = record.ActionConfirm // The command succeeds, so its record needs a quorum.
	} else if err := c.supersedeEarlier(*c.findPublication(position), release, isPromoted); err != nil {
		return err
	}
	release.SelectedPosition, release.VersionHash, release.SampleHash = position, 0, 0
	switch {
	case isInEffect:
	case isPromoted && c.plan != nil:
		c.selectStaged(position, release.SkipsRehash)
		c.deployRelease(*c.Staged)
	case c.plan != nil:
		c.deployRelease(release)
	case isPromoted:
		c.selectStaged(position, release.SkipsRehash)
		c.promoteStaged()
	case isStaged:
		if c.getSnapshot != nil && len(c.Canaries) > 0 {
			if err := c.checkCanariesKnown(c.getSnapshot()); err != nil {
				return err
			}
		}
		c.stageRelease(release)
	default:
		c.next.Action = record.ActionPublish
		c.replaceActive(release)
	}
	return nil
}

// selectDraftDigest returns the record.Release.DraftDigest with which the manifest of content keeps its ID: that
// of a release with the same manifest, so that both share one swarm, or else that of the upload at position.
func (c *channelEdit) selectDraftDigest(position record.Position, content *record.Release) manifest.Digest {
	if existing := findManifest(*c.next, content.ManifestDigest); existing != nil {
		return existing.DraftDigest
	}
	if publication := c.findPublication(position); publication != nil {
		if upload := publication.Upload.FindVariant(content.Variant); upload != nil && upload.IsDraft {
			return upload.ManifestDigest
		} else if upload != nil && upload.ManifestDigest == content.ManifestDigest {
			return upload.DraftDigest
		}
	}
	return manifest.Digest{}
}

// explainEnd returns why the channel no longer lists the publication at position.
func (c *channelEdit) explainEnd(position record.Position, releaseName string) error {
	if isNamed(c.Staged, releaseName) {
		return fmt.Errorf("the activation of release %q was %w by a later publish --stage of that name; use activate to switch to it", releaseName, ErrSuperseded)
	}
	if target := getTarget(c.Channel); target == nil || target.SelectedPosition.Compare(position) < 0 && !c.isNameUsed(releaseName) {
		return fmt.Errorf("release %q is not published: remove-channel, trackers recover or the limit of %d concurrent publications has ended its reservation",
			releaseName, record.MaxPublicationCount)
	}
	return fmt.Errorf("release %q was %w by %s during publication, and is not published", releaseName, ErrSuperseded, describeTarget(c.Channel))
}

// isTargetName reports whether the active or the staged release is called name.
func (c *channelEdit) isTargetName(name string) bool {
	return isNamed(c.Active, name) || isNamed(c.Staged, name)
}

// isNameUsed reports whether a release called name was ever committed or superseded.
func (c *channelEdit) isNameUsed(name string) bool {
	_, isBound := c.next.Names.FindBinding(c.next.ActionChannel, name)
	return isBound || findRecent(c.Channel, name) != nil
}

// checkName refuses other content under a known name. It also refuses to activate
// a superseded release, so that a repeated publish never moves the fleet backwards.
func (c *channelEdit) checkName(release record.Release, isStaged bool) error {
	binding, isBound := c.next.Names.FindBinding(c.next.ActionChannel, release.Name)
	isDifferent := binding.HasContent() && !binding.Matches(release)
	isUncommitted, recent := isBound && !binding.HasContent(), findRecent(c.Channel, release.Name)
	if recent != nil {
		isDifferent = !isSameRelease(recent, &release)
	}
	switch {
	case isDifferent && recent == nil && (release.Fingerprint == 0 || !binding.HasFingerprint()):
		return fmt.Errorf("release name %q already exists with different content, or with cuts that are no longer known; choose another --name", release.Name)
	case isDifferent:
		return newNameConflictError(release.Name)
	case recent != nil && c.isTargetName(release.Name) && recent.ManifestDigest != release.ManifestDigest:
		return fmt.Errorf("release %q has these files, but with other cuts: the origin lacks its manifest, or --base has its own; "+
			"repeat the command without --base once the origin has fetched it from a server, or choose another --name", release.Name)
	case isStaged && !isUncommitted || c.isTargetName(release.Name) || !c.isNameUsed(release.Name):
		return nil
	case getTarget(c.Channel) == nil && c.next.Names.WasActiveAtRemoval(c.next.ActionChannel, release.Name):
		return nil
	case isUncommitted:
		return fmt.Errorf("release %q was %w by %s before it was published; use another --name to publish it after all", release.Name, ErrSuperseded, describeTarget(c.Channel))
	default:
		return fmt.Errorf("release %q is already published and was %w by %s; use rollback to return to it, or publish --stage to distribute it again",
			release.Name, ErrSuperseded, describeTarget(c.Channel))
	}
}

func newNameConflictError(name string) error {
	return fmt.Errorf("release name %q already exists with different content; choose another --name", name)
}

// rollBackTo activates release at a new position, even if it is active: that
// recalls the canaries, and ends every running publication.
func (c *channelEdit) rollBackTo(release record.Release, skipsRehash bool) error {
	if isSameRelease(&release, c.Staged) && !isSameRelease(&release, c.Active) { // It is both after a plan's rollback to it.
		return fmt.Errorf("release %q is staged; use activate to switch to it", release.Name)
	}
	c.next.Action, release.IsRollback = record.ActionRollback, true
	release.SelectedPosition, release.SkipsRehash = c.next.Position, skipsRehash
	// Servers hold equal content under the ID that a recent release gives it.
	if existing := findManifest(*c.next, release.ManifestDigest); existing != nil && findRecent(c.Channel, release.Name) == nil {
		release.DraftDigest = existing.DraftDigest
	}
	c.supersedePublications(c.next.Position)
	c.replaceActive(release)
	return nil
}

// clearHalt makes the servers disregard the activations that have failed so far.
func (c *channelEdit) clearHalt() error {
	if getTarget(c.Channel) == nil {
		return fmt.Errorf("channel %q has no release", c.next.ActionChannel)
	}
	c.next.Action, c.HaltClearedPosition = record.ActionClearHalt, c.next.Position
	return nil
}

// removeChannel empties the channel, which also supersedes its publications. Its release names stay bound.
func (c *channelEdit) removeChannel() {
	c.supersedePublications(c.next.Position)
	if getTarget(c.Channel) != nil {
		c.next.Names = c.next.Names.MarkRemoved(c.next.ActionChannel, cmp.Or(c.Active, &record.Release{}).Name)
	}
	c.next.Action, c.Channel = record.ActionRemoveChannel, record.Channel{}
}

// promoteStaged keeps the position of the release, so canaries do not activate it twice.
func (c *channelEdit) promoteStaged() {
	c.next.Action = record.ActionActivate
	c.setActive(*c.Staged)
}

func (c *channelEdit) replaceActive(release record.Release) {
	release.Position, release.ContinuedPosition, release.IsOnlyStaged = c.next.Position, record.Position{}, false
	c.setActive(release)
}

func (c *channelEdit) setActive(release record.Release) {
	previous := c.Channel
	c.Active, c.Plan, c.Staged, c.Canaries, c.EarlierCanaries = &release, nil, nil, nil, nil
	c.keepLastRollback(previous)
	c.addRecent(release)
}

// keepLastRollback sets ReplacedRollback to the highest rollback of versions below the active release, unless that is one itself.
func (c *channelEdit) keepLastRollback(versions ...record.Channel) {
	if c.ReplacedRollback = nil; c.Active == nil || c.Active.IsRollback {
		return
	}
	for _, version := range versions {
		for _, release := range []*record.Release{version.Active, version.ReplacedRollback} {
			if release != nil && release.IsRollback && release.Position.Compare(c.Active.Position) < 0 {
				c.ReplacedRollback = selectHigher(c.ReplacedRollback, release)
			}
		}
	}
}

// selectHigher returns the release with the higher position. Either may be nil.
func selectHigher(a, b *record.Release) *record.Release {
	if a == nil || b != nil && b.Position.Compare(a.Position) > 0 {
		return b
	}
	return a
}

// addRecent binds the name of release, and puts it first in Recent and Retained.
func (c *channelEdit) addRecent(release record.Release) {
	c.next.Names = c.next.Names.BindTree(c.next.ActionChannel, release, c.treeDigest)
	c.AddRetained(release)
	others := slices.DeleteFunc(c.Recent, func(other record.Release) bool { return other.Name == release.Name })
	c.Recent = slices.Insert(others, 0, release)
	c.trimRecent()
}

// trimRecent evicts the oldest releases that were only staged, and then the oldest of the others. It keeps the active and the staged one.
func (c *channelEdit) trimRecent() {
	for _, isOnlyStaged := range []bool{true, false} {
		for index := len(c.Recent) - 1; index >= 0 && len(c.Recent) > record.MaxRecentCount; index-- {
			if release := c.Recent[index]; release.IsOnlyStaged == isOnlyStaged && !c.isTargetName(release.Name) {
				c.Recent = slices.Delete(c.Recent, index, index+1)
			}
		}
	}
}

func findRecent(channel record.Channel, name string) *record.Release {
	if index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Name == name }); index >= 0 {
		return &channel.Recent[index]
	}
	return nil
}

// findManifest returns a recent release of any channel whose manifest has digest, or nil.
func findManifest(state record.State, digest manifest.Digest) *record.Release {
	for _, name := range state.ListChannelNames() {
		for _, release := range slices.Concat(state.GetChannel(name).Recent, state.GetChannel(name).Retained) {
			for _, content := range record.ListContents(&release) {
				if content.ManifestDigest == digest {
					return content
				}
			}
		}
	}
	return nil
}

func isNamed(release *record.Release, name string) bool {
	return release != nil && release.Name == name
}

// isSameRelease reports whether a and b have the same name and files, however those are cut.
func isSameRelease(a, b *record.Release) bool {
	a, b = a.JoinVariants(), b.JoinVariants()
	return a != nil && isNamed(b, a.Name) && (a.ManifestDigest == b.ManifestDigest || a.Fingerprint != 0 && a.Fingerprint == b.Fingerprint)
}

// getTarget returns the staged release, or else the active release, or nil.
func getTarget(channel record.Channel) *record.Release { return cmp.Or(channel.Staged, channel.Active) }

func describeTarget(channel record.Channel) string {
	switch target := getTarget(channel); {
	case target == nil:
		return "a later record"
	case target.IsRollback:
		return fmt.Sprintf("a rollback to release %q", target.Name)
	default:
		return fmt.Sprintf("release %q", target.Name)
	}
}
