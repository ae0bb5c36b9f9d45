package record

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// RecentReselectionCount limits the Channel.Reselections that no known server needs.
	RecentReselectionCount = 32
	// maxReselectionCount has room for another one for each cordoned server.
	maxReselectionCount = RecentReselectionCount + MaxCordonCount
)

// RunningRelease is the release of a server, as its last report names it. The zero value is an unknown one.
type RunningRelease struct {
	Name     string
	Position Position
}

// UpdateReselections follows AddPastRollout. previous is the state before the command, in which c is
// called channelName. running has the releases of the known servers, any of which may be cordoned before its return.
func (c *Channel) UpdateReselections(previous State, channelName string, running []RunningRelease) {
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
	c.trimReselections(c.findNeededReselections(previous, channelName, running))
}

// findNeededReselections returns the positions of the entry that decides for each of running under a cordon: the newest
// rollback that this permits, or a later repetition of its own release.
// An unknown release needs every entry.
func (c *Channel) findNeededReselections(previous State, channelName string, running []RunningRelease) map[Position]bool {
	isNeeded := map[Position]bool{}
	for _, own := range running {
		for _, release := range c.Reselections {
			isPermitted := release.IsRollback && !previous.IsPublishedAfter(channelName, release.Name, own.Name)
			if own == (RunningRelease{}) {
				isNeeded[release.Position] = true
			} else if release.Position.Compare(own.Position) > 0 && (isPermitted || release.Name == own.Name) {
				isNeeded[release.Position] = true
				break
			}
		}
	}
	return isNeeded
}

// trimReselections drops the repetitions that precede every rollback. Beyond RecentReselectionCount,
// it drops the oldest repetitions that are not in isNeeded, and then the oldest such rollbacks.
func (c *Channel) trimReselections(isNeeded map[Position]bool) {
	for _, isRollback := range []bool{false, true} {
		for index, release := range slices.Backward(slices.Clone(c.Reselections)) {
			isExcess := len(c.Reselections) > RecentReselectionCount+len(isNeeded) && !isNeeded[release.Position]
			undoesNothing := !release.IsRollback && index == len(c.Reselections)-1
			if undoesNothing || isExcess && release.IsRollback == isRollback {
				c.Reselections = slices.Delete(c.Reselections, index, index+1)
			}
		}
	}
	c.Reselections = append([]Release(nil), c.Reselections[:min(len(c.Reselections), maxReselectionCount)]...)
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
	if len(releases) > maxReselectionCount {
		return fmt.Errorf("%d reselections exceed the limit of %d", len(releases), maxReselectionCount)
	}
	var problems []error
	for _, release := range releases {
		problems = append(problems, release.validate(recordPosition))
	}
	return errors.Join(problems...)
}
