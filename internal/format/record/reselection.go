package record

import (
	"errors"
	"fmt"
	"slices"
)

// MaxReselectionCount limits Channel.Reselections.
const MaxReselectionCount = 32

// UpdateReselections follows AddPastRollout. previous is the state before the command, in which c is called channelName.
func (c *Channel) UpdateReselections(previous State, channelName string) {
	releases := slices.Clone(c.Reselections)
	if rollback := previous.GetChannel(channelName).ReplacedRollback; rollback != nil && len(releases) == 0 {
		releases = append(releases, *rollback) // An operator that lacks the field has signed previous.
	}
	for index, past := range c.PastRollouts {
		isRepeated := past.Release.IsStagedAgain || slices.ContainsFunc(c.PastRollouts[index+1:], func(earlier PastRollout) bool {
			return !previous.IsPublishedAfter(channelName, past.Release.Name, earlier.Release.Name)
		})
		wasListed := slices.ContainsFunc(releases, func(release Release) bool { return release.Position == past.Release.Position })
		if !wasListed && (past.IsGood || past.Outcome != OutcomeFailed) && (past.Release.IsRollback || isRepeated) {
			releases = append(releases, past.Release)
		}
	}
	slices.SortFunc(releases, func(a, b Release) int { return b.Position.Compare(a.Position) })
	c.Reselections = nil
	for _, release := range releases {
		// A later rollback to a release that is not newer binds every server that this one concerns.
		isRedundant := slices.ContainsFunc(c.Reselections, func(later Release) bool {
			return later.IsRollback && !previous.IsPublishedAfter(channelName, later.Name, release.Name) || !release.IsRollback && later.Name == release.Name
		})
		if release.Source, release.Delta = "", (Delta{}); !isRedundant {
			c.Reselections = append(c.Reselections, release)
		}
	}
	c.trimReselections()
}

// trimReselections drops the repetitions that precede every rollback. Beyond the limit, it drops the oldest repetitions, and then the oldest rollbacks.
func (c *Channel) trimReselections() {
	for index, release := range slices.Backward(slices.Clone(c.Reselections)) {
		if !release.IsRollback && (index == len(c.Reselections)-1 || len(c.Reselections) > MaxReselectionCount) {
			c.Reselections = slices.Delete(c.Reselections, index, index+1)
		}
	}
	c.Reselections = append([]Release(nil), c.Reselections[:min(len(c.Reselections), MaxReselectionCount)]...)
}

// ListEarlierRollbacks returns the rollbacks among Reselections.
func (c Channel) ListEarlierRollbacks() (rollbacks []*Release) {
	for index := range c.Reselections {
		if release := &c.Reselections[index]; release.IsRollback {
			rollbacks = append(rollbacks, release)
		}
	}
	return rollbacks
}

// IsReselectedAfter reports whether a replaced rollout above position has selected the release called name again.
func (c Channel) IsReselectedAfter(name string, position Position) bool {
	return slices.ContainsFunc(c.Reselections, func(release Release) bool { return release.Name == name && release.Position.Compare(position) > 0 })
}

func validateReselections(releases []Release, recordPosition Position) error {
	if len(releases) > MaxReselectionCount {
		return fmt.Errorf("%d reselections exceed the limit of %d", len(releases), MaxReselectionCount)
	}
	var problems []error
	for _, release := range releases {
		problems = append(problems, release.validate(recordPosition))
	}
	return errors.Join(problems...)
}
