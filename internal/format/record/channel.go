package record

import (
	"slices"

	"rackswarm/internal/format/topology"
)

// DefaultChannel is the channel of commands and agents that name none, and of version 1 records.
const DefaultChannel = "default"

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
