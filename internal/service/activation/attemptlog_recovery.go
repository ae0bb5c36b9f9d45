package activation

import (
	"iter"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// A recovery gives a release a new position if the servers of another history have
// passed its own. This file carries the failures, and so a halt, over to that position.

// findContinuation returns the key to which a recovery has moved the rollout of key.
func findContinuation(state record.State, key rolloutKey) (continuation rolloutKey, isContinued bool) {
	channel := state.GetChannel(key.channel)
	for _, release := range []*record.Release{channel.Active, channel.Staged} {
		if release != nil && release.ContinuedPosition == key.position && key.position != (record.Position{}) {
			return rolloutKey{channel: key.channel, position: release.Position}, true
		}
	}
	return rolloutKey{}, false
}

// moveContinuedFailures replaces each rollout that state continues at another position with its failures there. It requires l.mutex.
func (l *AttemptLog) moveContinuedFailures(state record.State) {
	for key, attempts := range l.rollouts {
		if continuation, isContinued := findContinuation(state, key); isContinued {
			l.storeAttempts(continuation, filterFailures(maps.Values(attempts)))
			delete(l.rollouts, key)
		}
	}
}

// filterFailures also keeps the successes that may replace a failure, which another node may still have.
func filterFailures(attempts iter.Seq[attempt]) []attempt {
	return slices.DeleteFunc(slices.Collect(attempts), func(a attempt) bool {
		return a.outcome != outcomeFailed && (a.outcome != outcomeSucceeded || !a.affectsHalt())
	})
}
