package fleetstatus

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// maxChannelCount limits the channels of a status, since any node can name a new one.
const maxChannelCount = record.MaxChannelCount + 256

// Channel is the status of one channel. Its active release, its staged one and each upload have a Rollout of their own.
type Channel struct {
	Name             string  `json:"name"`
	ActiveRelease    string  `json:"active_release"`
	StagedRelease    string  `json:"staged_release"`
	UploadingRelease string  `json:"uploading_release"` // the newest upload
	LastChange       *Change `json:"last_change,omitempty"`
	// RolledBackRelease is the release whose failed plan has rolled back to ActiveRelease, or empty.
	RolledBackRelease string `json:"rolled_back_release"`
	// Condition, ServerCount and StateCounts are those of Headline.
	Condition   Condition     `json:"condition"`
	ServerCount int           `json:"server_count"`
	StateCounts map[State]int `json:"state_counts"`
	Rollouts    []*Rollout    `json:"rollouts"` // in the order of record.Channel.ListReleases

	// Headline is the rollout with the most urgent condition. Target is that of the staged release, else
	// of the active one, else of the newest upload. Without Rollouts, both are one that has no release.
	Headline *Rollout `json:"-"`
	Target   *Rollout `json:"-"`
}

// DescribeChannel returns the status of the channel called name, which has no release until a command uses it.
func (s *Snapshot) DescribeChannel(name string) *Channel {
	state := s.State.GetChannel(name)
	channel := &Channel{
		Name: name, ActiveRelease: getReleaseName(state.Active), StagedRelease: getReleaseName(state.Staged),
		UploadingRelease: getReleaseName(state.GetNewestUpload()), LastChange: s.findChannelChange(name), Rollouts: []*Rollout{},
		RolledBackRelease: getReleaseName(FindRolledBackRelease(state, state.Active)),
	}
	for _, release := range state.ListReleases() {
		rollout := s.DescribeRollout(name, release)
		if channel.Rollouts = append(channel.Rollouts, rollout); release == cmp.Or(state.Staged, state.Active, state.GetNewestUpload()) {
			channel.Target = rollout
		}
	}
	if channel.Target == nil {
		channel.Target = s.DescribeRollout(name, nil)
	}
	channel.Headline = slices.MinFunc(append(slices.Clip(channel.Rollouts), channel.Target), func(a, b *Rollout) int {
		return slices.Index(conditionKinds, a.Condition.Kind) - slices.Index(conditionKinds, b.Condition.Kind)
	})
	channel.Condition, channel.ServerCount, channel.StateCounts = channel.Headline.Condition, len(channel.Headline.Servers), channel.Headline.StateCounts
	return channel
}

// ListOtherRollouts returns the rollouts other than Headline that have not succeeded.
func (c *Channel) ListOtherRollouts() []*Rollout {
	return slices.DeleteFunc(slices.Clone(c.Rollouts), func(rollout *Rollout) bool { return rollout == c.Headline || rollout.Condition.Kind == ConditionActive })
}

// ListChannelNames returns the channels that have a state or a subscriber: the
// default one first, then by name. It is never empty.
func (s *Snapshot) ListChannelNames() []string {
	isListed := map[string]bool{}
	for name := range s.State.Channels {
		isListed[name] = true
	}
	for index := range s.Nodes {
		for _, channel := range s.Nodes[index].Report.Channels {
			if len(isListed) < maxChannelCount && !s.Nodes[index].IsOrigin {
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

// getReleaseName returns "" if release is nil.
func getReleaseName(release *record.Release) string { return cmp.Or(release, &record.Release{}).Name }
