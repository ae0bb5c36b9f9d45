package record

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

// DefaultChannel is the channel of commands and agents that name none, and of version 1 records.
const DefaultChannel = "default"

// The actions that concern one channel.
const (
	ActionReserve   Action = "reserve"
	ActionWithdraw  Action = "withdraw"
	ActionUpload    Action = "upload"
	ActionStage     Action = "stage"
	ActionPublish   Action = "publish"
	ActionActivate  Action = "activate"
	ActionRollback  Action = "rollback"
	ActionClearHalt Action = "clear-halt"
)

// Reservation is the rank of a publication in the order of its channel.
type Reservation struct {
	ReleaseName string
	// Position is that of the record which the publication wrote before it read its source.
	Position Position
}

// Channel is the state of one independent sequence of releases.
type Channel struct {
	// Active is the release on which every subscribed server converges.
	Active *Release
	// Staged is durable at the origin, and activated only where Canaries match.
	Staged   *Release
	Canaries []Selector
	// Uploading is provisional: servers may download it but never activate it.
	// Its Position is that of its publication's reservation.
	Uploading *Release
	// Recent holds the last MaxRecentCount releases, newest first.
	Recent []Release

	// Reservation is that of the latest publication, until it ends. It blocks nothing.
	Reservation *Reservation
	// MinReservation is the position of the last rollback, or of the reservation of the
	// last committed publication. A publication with a lower reservation is superseded.
	MinReservation Position
	// HaltClearedPosition is the position of the last record of ActionClearHalt. A failed
	// activation that began under a lower record no longer counts towards a halt.
	HaltClearedPosition Position
}

// SelectRelease returns the release that member should have active, or nil.
func (c Channel) SelectRelease(member topology.Member) *Release {
	if c.Staged != nil && slices.ContainsFunc(c.Canaries, func(canary Selector) bool { return canary.Matches(member) }) {
		return c.Staged
	}
	return c.Active
}

// ListReleases returns the active, staged and uploading release, where they exist.
func (c Channel) ListReleases() []*Release {
	return slices.DeleteFunc([]*Release{c.Active, c.Staged, c.Uploading}, func(release *Release) bool { return release == nil })
}

func (c Channel) clone() Channel {
	c.Active, c.Staged, c.Uploading = clonePointer(c.Active), clonePointer(c.Staged), clonePointer(c.Uploading)
	c.Canaries, c.Recent, c.Reservation = slices.Clone(c.Canaries), slices.Clone(c.Recent), clonePointer(c.Reservation)
	return c
}

func clonePointer[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

func encodeChannel(name string, channel Channel) *recordpb.Channel {
	message := &recordpb.Channel{
		Name:                name,
		Active:              EncodeRelease(channel.Active),
		Staged:              EncodeRelease(channel.Staged),
		Uploading:           EncodeRelease(channel.Uploading),
		MinReservation:      EncodePosition(channel.MinReservation),
		HaltClearedPosition: EncodePosition(channel.HaltClearedPosition),
	}
	for _, canary := range channel.Canaries {
		message.Canaries = append(message.Canaries,
			&recordpb.Selector{Site: canary.Site, Rack: canary.Rack, Server: canary.Server, Percent: int32(canary.Percent)})
	}
	for _, release := range channel.Recent {
		message.Recent = append(message.Recent, EncodeRelease(&release))
	}
	if reservation := channel.Reservation; reservation != nil {
		message.Reservation = &recordpb.Reservation{ReleaseName: reservation.ReleaseName, Position: EncodePosition(reservation.Position)}
	}
	return message
}

func decodeChannel(message *recordpb.Channel) (Channel, error) {
	var problems []error
	decodeRelease := func(encoded *recordpb.Release) *Release {
		release, err := DecodeRelease(encoded)
		problems = append(problems, err)
		return release
	}
	channel := Channel{
		Active:              decodeRelease(message.GetActive()),
		Staged:              decodeRelease(message.GetStaged()),
		Uploading:           decodeRelease(message.GetUploading()),
		MinReservation:      DecodePosition(message.GetMinReservation()),
		HaltClearedPosition: DecodePosition(message.GetHaltClearedPosition()),
	}
	for _, canary := range message.GetCanaries() {
		channel.Canaries = append(channel.Canaries,
			Selector{Site: canary.GetSite(), Rack: canary.GetRack(), Server: canary.GetServer(), Percent: int(canary.GetPercent())})
	}
	for _, encoded := range message.GetRecent() {
		if release := decodeRelease(encoded); release != nil {
			channel.Recent = append(channel.Recent, *release)
		}
	}
	if reservation := message.GetReservation(); reservation != nil {
		channel.Reservation = &Reservation{ReleaseName: reservation.GetReleaseName(), Position: DecodePosition(reservation.GetPosition())}
	}
	return channel, errors.Join(problems...)
}

func (c Channel) validate(recordPosition Position) error {
	switch {
	case len(c.Recent) > MaxRecentCount:
		return fmt.Errorf("%d recent releases exceed the limit of %d", len(c.Recent), MaxRecentCount)
	case len(c.Canaries) > MaxCanaryCount:
		return fmt.Errorf("%d canary selectors exceed the limit of %d", len(c.Canaries), MaxCanaryCount)
	case c.Active != nil && c.Active.IsDraft, c.Staged != nil && c.Staged.IsDraft:
		return errors.New("the active or the staged release is a draft")
	case c.MinReservation.Compare(recordPosition) > 0 || c.HaltClearedPosition.Compare(recordPosition) > 0:
		return fmt.Errorf("minimum reservation %s or cleared halt %s is above its record's position %s", c.MinReservation, c.HaltClearedPosition, recordPosition)
	}
	problems := []error{c.Active.validate(recordPosition), c.Staged.validate(recordPosition), c.Uploading.validate(recordPosition)}
	for _, release := range c.Recent {
		problems = append(problems, release.validate(recordPosition))
	}
	for _, canary := range c.Canaries {
		problems = append(problems, canary.validate())
	}
	if c.Reservation != nil {
		problems = append(problems, ValidateReleaseName(c.Reservation.ReleaseName))
	}
	return errors.Join(problems...)
}
