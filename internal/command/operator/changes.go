package operator

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
)

// channelEdit is one channel of the state that a command is about to sign. Its
// methods are the state transitions. They perform no I/O and read no clock.
type channelEdit struct {
	record.Channel

	next *record.State // at the position of the new record
}

// editChannel returns the change that applies edit to the channel called name.
func editChannel(name string, edit func(*channelEdit) error) stateChange {
	return func(next *record.State) error {
		next.ActionChannel = name
		channel := &channelEdit{Channel: next.GetChannel(name), next: next}
		err := edit(channel)
		next.Channels[name] = channel.Channel
		return err
	}
}

// addReservation ranks a publication after every earlier record.
func (c *channelEdit) addReservation(releaseName string) {
	c.next.Action, c.Reservation = record.ActionReserve, &record.Reservation{ReleaseName: releaseName, Position: c.next.Position}
}

// announceUpload lets servers download release before it is committed, unless a
// publication with a later reservation has announced its own.
func (c *channelEdit) announceUpload(reservation record.Position, release record.Release) error {
	if isSameRelease(&release, c.Active) || isSameRelease(&release, c.Staged) {
		return nil
	}
	if err := c.checkReservation(reservation, release.Name); err != nil {
		return err
	}
	if c.Uploading == nil || c.Uploading.Position.Compare(reservation) <= 0 {
		release.Position = reservation
		c.next.Action, c.Uploading = record.ActionUpload, &release
	}
	return nil
}

// withdrawUpload removes what the publication with reservation has left in the channel.
func (c *channelEdit) withdrawUpload(reservation record.Position) {
	c.next.Action = record.ActionWithdraw
	if c.Uploading != nil && c.Uploading.Position == reservation {
		c.Uploading = nil
	}
	if c.Reservation != nil && c.Reservation.Position == reservation {
		c.Reservation = nil
	}
}

// commitRelease makes release active or staged, and supersedes every lower reservation.
func (c *channelEdit) commitRelease(reservation record.Position, release record.Release, isStaged bool) error {
	if err := c.checkName(release, isStaged); err != nil {
		return err
	}
	isInEffect := isSameRelease(&release, c.Active) || isSameRelease(&release, c.Staged) && isStaged
	if err := c.checkReservation(reservation, release.Name); err != nil {
		if isInEffect {
			return nil // a later command has published the same release
		}
		return err
	}
	c.supersedeReservations(reservation)
	switch {
	case isInEffect:
		c.next.Action = record.ActionWithdraw
	case isSameRelease(&release, c.Staged):
		c.promoteStaged()
	case isStaged:
		release.Position = c.next.Position
		c.next.Action, c.Staged, c.Canaries = record.ActionStage, &release, nil
		c.addRecent(release)
	default:
		c.next.Action = record.ActionPublish
		c.replaceActive(release)
	}
	return nil
}

// checkReservation returns ErrSuperseded if a rollback, or a publication that
// reserved later, has been committed.
func (c *channelEdit) checkReservation(reservation record.Position, releaseName string) error {
	if reservation.Compare(c.MinReservation) >= 0 {
		return nil
	}
	return fmt.Errorf("release %q was %w by %s during publication, and is not published", releaseName, ErrSuperseded, describeTarget(c.Channel))
}

// checkName refuses other content under a known name. It also refuses to activate
// a superseded release, so that a repeated publish never moves the fleet backwards.
func (c *channelEdit) checkName(release record.Release, isStaged bool) error {
	binding, isBound := c.next.Names.FindBinding(c.next.ActionChannel, release.Name)
	switch {
	case !isBound:
		return nil
	case !binding.HasDigest(release.ManifestDigest):
		return fmt.Errorf("release name %q already exists with different content; choose another --name", release.Name)
	case isStaged || isSameRelease(&release, c.Active) || isSameRelease(&release, c.Staged):
		return nil
	default:
		return fmt.Errorf("release %q is already published and was %w by %s; use rollback to return to it, or publish --stage to distribute it again",
			release.Name, ErrSuperseded, describeTarget(c.Channel))
	}
}

// supersedeReservations ends the publications whose reservations are at or below position.
func (c *channelEdit) supersedeReservations(position record.Position) {
	c.MinReservation = position
	if c.Uploading != nil && c.Uploading.Position.Compare(position) <= 0 {
		c.Uploading = nil
	}
	if c.Reservation != nil && c.Reservation.Position.Compare(position) <= 0 {
		c.Reservation = nil
	}
}

// rollBackTo activates release at a new position, even if it is active: that
// recalls the canaries, and ends every running publication.
func (c *channelEdit) rollBackTo(release record.Release) error {
	if isSameRelease(&release, c.Staged) {
		return fmt.Errorf("release %q is staged; use activate to switch to it", release.Name)
	}
	c.next.Action, release.IsRollback = record.ActionRollback, true
	c.supersedeReservations(c.next.Position)
	c.replaceActive(release)
	return nil
}

// activateStaged activates the staged release where selectors match, or
// everywhere if there are none.
func (c *channelEdit) activateStaged(name string, selectors []record.Selector) error {
	c.next.Action = record.ActionActivate
	switch {
	case c.Active != nil && c.Active.Name == name:
	case c.Staged == nil:
		return fmt.Errorf("cannot activate release %q: no release is staged; use publish --stage, or rollback for an earlier release", name)
	case c.Staged.Name != name:
		return fmt.Errorf("cannot activate release %q: the staged release is %q", name, c.Staged.Name)
	case len(selectors) == 0:
		c.promoteStaged()
	default:
		for _, selector := range selectors {
			if !slices.Contains(c.Canaries, selector) {
				c.Canaries = append(c.Canaries, selector)
			}
		}
	}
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

// promoteStaged keeps the position of the release, so canaries do not activate it twice.
func (c *channelEdit) promoteStaged() {
	c.next.Action, c.Active, c.Staged, c.Canaries = record.ActionActivate, c.Staged, nil, nil
	c.addRecent(*c.Active)
}

func (c *channelEdit) replaceActive(release record.Release) {
	release.Position = c.next.Position
	c.Active, c.Staged, c.Canaries = &release, nil, nil
	c.addRecent(release)
}

// addRecent binds the name of release and puts it first in Recent, from which it
// evicts the oldest release that is not active.
func (c *channelEdit) addRecent(release record.Release) {
	c.next.Names = c.next.Names.Bind(c.next.ActionChannel, release)
	others := slices.DeleteFunc(c.Recent, func(other record.Release) bool { return other.Name == release.Name })
	if last := len(others) - 1; len(others) == record.MaxRecentCount {
		if isSameRelease(&others[last], c.Active) {
			last--
		}
		others = slices.Delete(others, last, last+1)
	}
	c.Recent = slices.Insert(others, 0, release)
}

func findRecent(channel record.Channel, name string) *record.Release {
	if index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Name == name }); index >= 0 {
		return &channel.Recent[index]
	}
	return nil
}

func isSameRelease(a, b *record.Release) bool {
	return a != nil && b != nil && a.Name == b.Name && a.ManifestDigest == b.ManifestDigest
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
