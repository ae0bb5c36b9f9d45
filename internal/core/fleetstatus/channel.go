package fleetstatus

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// maxChannelCount limits the channels of a status, since any node can name a new one.
const maxChannelCount = 256

// Channel is the state of a channel in a record, with its name.
type Channel struct {
	record.Channel

	Name string
}

// NewChannel returns the channel of state called name. It has no release until a command uses it.
func NewChannel(state *record.State, name string) *Channel {
	return &Channel{Channel: state.GetChannel(name), Name: name}
}

// GetTarget returns the release that Fleet.TargetRelease names, or nil.
func (c *Channel) GetTarget() *record.Release { return cmp.Or(c.Staged, c.Active, c.Uploading) }

// GetNewestRelease returns the release that entered the channel last, or nil.
func (c *Channel) GetNewestRelease() *record.Release { return cmp.Or(c.Uploading, c.Staged, c.Active) }

// GetRolloutID identifies a rollout among those of its channel. It stays the same
// from the upload of a release to its activation, and is new for each rollback.
func GetRolloutID(release *record.Release) string {
	if release.IsRollback {
		return release.Name + "\n" + release.Position.String() // no name contains a line break
	}
	return release.Name
}

// GetChannel returns the channel called name in the newest record.
func (s *Snapshot) GetChannel(name string) *Channel { return NewChannel(&s.State, name) }

// ListChannelNames returns the channels that have a state or a subscriber: the
// default one first, then by name. It is never empty.
func (s *Snapshot) ListChannelNames() []string {
	isListed := map[string]bool{}
	for name := range s.State.Channels {
		isListed[name] = true
	}
	for index := range s.Nodes {
		for _, channel := range s.Nodes[index].Report.Channels {
			if len(isListed) < maxChannelCount {
				isListed[channel.Name] = true
			}
		}
	}
	var names []string
	if isListed[record.DefaultChannel] || len(isListed) == 0 {
		names = []string{record.DefaultChannel}
		delete(isListed, record.DefaultChannel)
	}
	return append(names, slices.Sorted(maps.Keys(isListed))...)
}
