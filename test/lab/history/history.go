// Package history records what a fleet did, and checks the record against the
// promises. Its evidence comes only from outside the software under test: the
// `current` symlinks, file hashes, and the times and results of commands.
//
// A Recorder is safe for concurrent use.
package history

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// History is the record of one run.
type History struct {
	Publications []Publication           `json:"publications"` // in order of Start
	Activations  map[string][]Activation `json:"activations"`  // by server, in order of Time
}

// Publication is a command that asks the fleet to activate a release: a publish or a rollback.
type Publication struct {
	Release string    `json:"release"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	Outcome Outcome   `json:"outcome"`
	// Awaited lists the servers that a successful command claims have activated Release.
	Awaited []string `json:"awaited,omitempty"`
}

// Outcome is what the operator knows about the effect of a command.
type Outcome string

// The outcomes.
const (
	OutcomeCommitted Outcome = "committed" // the release was the newest when the command ended
	OutcomeUnknown   Outcome = "unknown"   // the command failed or was killed, and may have taken effect
	OutcomeRefused   Outcome = "refused"   // the command must have no effect
)

// Activation is one switch of a server's `current` symlink.
type Activation struct {
	Release string    `json:"release"`
	Time    time.Time `json:"time"`
}

// clockTolerance covers the granularity of file timestamps, which lag by up to one scheduler tick.
const clockTolerance = 20 * time.Millisecond

// order is a transitive relation: order[a][b] holds if publication a precedes publication b.
type order [][]bool

func (o order) add(earlier, later int) {
	for a := range o {
		for b := range o {
			if (a == earlier || o[a][earlier]) && (b == later || o[later][b]) {
				o[a][b] = true
			}
		}
	}
}

// deriveRealTimeOrder puts every committed publication after those that ended before it started.
func (h History) deriveRealTimeOrder() order {
	known := make(order, len(h.Publications))
	for index := range known {
		known[index] = make([]bool, len(known))
	}
	for a, earlier := range h.Publications {
		for b, later := range h.Publications {
			if later.Outcome == OutcomeCommitted && earlier.End.Before(later.Start) {
				known.add(a, b)
			}
		}
	}
	return known
}

// Check returns a description of every broken promise. It requires one total
// order of publications that agrees with real time and with every server's
// sequence of activations, and that no command reports success early.
func (h History) Check() []string {
	var violations []string
	known := h.deriveRealTimeOrder()
	for _, server := range slices.Sorted(maps.Keys(h.Activations)) {
		if err := h.checkServer(known, h.Activations[server]); err != nil {
			violations = append(violations, fmt.Sprintf("%s %v", server, err))
		}
	}
	for _, publication := range h.Publications {
		for _, server := range publication.Awaited {
			hasActivated := slices.ContainsFunc(h.Activations[server], func(activation Activation) bool {
				return activation.Release == publication.Release && !activation.Time.After(publication.End)
			})
			if publication.Outcome == OutcomeCommitted && !hasActivated {
				violations = append(violations, fmt.Sprintf("--wait for %s succeeded before %s activated it", publication.Release, server))
			}
		}
	}
	return violations
}

// checkServer explains each activation by the earliest publication that can have
// caused it, and adds the order that the server observed to known.
func (h History) checkServer(known order, activations []Activation) error {
	previous := -1
	for _, activation := range activations {
		cause, isPublished := -1, false
		for index, publication := range h.Publications {
			if publication.Release != activation.Release || publication.Outcome == OutcomeRefused ||
				publication.Start.After(activation.Time.Add(clockTolerance)) {
				continue
			}
			isPublished = true
			if previous < 0 || !known[index][previous] {
				cause = index
				break
			}
		}
		switch {
		case !isPublished:
			return fmt.Errorf("activated %s, which no command had published", activation.Release)
		case cause < 0:
			return fmt.Errorf("activated %s after %s, against the order of publication", activation.Release, h.Publications[previous].Release)
		case previous >= 0 && cause != previous:
			known.add(previous, cause)
		}
		previous = cause
	}
	return nil
}

// ListNewestReleases returns the releases that the fleet may end on: those of the
// publications that no committed publication follows in real time.
func (h History) ListNewestReleases() []string {
	var releases []string
	for index, successors := range h.deriveRealTimeOrder() {
		if publication := h.Publications[index]; publication.Outcome != OutcomeRefused && !slices.Contains(successors, true) {
			releases = append(releases, publication.Release)
		}
	}
	return releases
}

// ComputeStaleness returns the longest time from the start of a publication at or after since until server activated its release or a later one.
func (h History) ComputeStaleness(server string, since time.Time) (staleness time.Duration) {
	for index, publication := range h.Publications {
		activationIndex := slices.IndexFunc(h.Activations[server], func(activation Activation) bool {
			return activation.Time.After(publication.Start) &&
				slices.ContainsFunc(h.Publications[index:], func(later Publication) bool { return later.Release == activation.Release })
		})
		if activationIndex >= 0 && !publication.Start.Before(since) {
			staleness = max(staleness, h.Activations[server][activationIndex].Time.Sub(publication.Start))
		}
	}
	return staleness
}
