package locality

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A Trial is steps that run in order, while their members take part in nothing else.
type Trial struct {
	Steps [][]Probe // The probes of one step run at the same time.

	key trialKey
}

// An Attempt holds the result of each probe of a Trial.
type Attempt [][]Result

// A trialKey is a hash of what a trial tests. Trials with one key have corresponding probes.
type trialKey uint64

type trialHistory struct {
	backoff

	attempts   []Attempt
	measuredAt time.Time
}

// computeKey returns the key of a trial called name among the members of links.
func computeKey(name string, links []link) trialKey {
	digest := xxhash.New()
	_, _ = fmt.Fprintln(digest, name) // A Digest never fails.
	for _, ends := range links {
		_, _ = fmt.Fprintln(digest, getEndpoint(ends[0].Member), getEndpoint(ends[1].Member))
	}
	return trialKey(digest.Sum64())
}

// AddAttempt records the results of trial. An attempt in which a train or a flow has failed shows nothing.
func (s *Survey) AddAttempt(now time.Time, trial Trial, attempt Attempt) {
	history, results, hasFailure := s.ensureHistory(trial.key), slices.Concat(attempt...), false
	for index, probe := range slices.Concat(trial.Steps...) {
		s.AddResult(now, probe, results[index])
		hasFailure = hasFailure || (results[index].Outcome != OutcomeMeasured && probe.Kind != KindPing)
	}
	if hasFailure {
		history.recordFailure(now)
		return
	}
	*history = trialHistory{attempts: append(history.attempts, attempt), measuredAt: now}
}

func (s *Survey) ensureHistory(key trialKey) *trialHistory {
	if s.trials[key] == nil {
		s.trials[key] = &trialHistory{}
	}
	return s.trials[key]
}

// requestTrial returns the attempts of trial so far. The plan waits for a further one while isUndecided accepts them.
// After that, the trial is repeated after each of delays, so that a wrong conclusion corrects itself.
func (p *planner) requestTrial(trial Trial, isUndecided func([]Attempt) bool, delays []time.Duration) []Attempt {
	key := trial.key
	history := p.ensureHistory(key)
	repetitionCount := -1
	for count := range history.attempts {
		if !isUndecided(history.attempts[:count+1]) {
			repetitionCount++
		}
	}
	isAwaited := len(history.attempts) == 0 || isUndecided(history.attempts)
	isDue := isAwaited || (repetitionCount < len(delays) && p.isDue(history.measuredAt.Add(delays[repetitionCount])))
	if p.usedTrials[key] = true; isDue && p.canAttempt(history.backoff) {
		if p.isAwaiting = p.isAwaiting || isAwaited; !p.requestedTrials[key] {
			p.requestedTrials[key], p.plan.Trials = true, append(p.plan.Trials, trial)
		}
	}
	return history.attempts
}
