package order

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// fleetState is the part of the desired state that the commands of a history change.
type fleetState struct {
	limits

	active string
}

type outcome string

const (
	outcomeSucceeded outcome = "succeeded"
	outcomeFailed    outcome = "failed" // and so had no effect
	outcomeUnknown   outcome = "unknown"
)

// operation is one command. The empty fields of its states are those that it does not concern.
type operation struct {
	description        string
	startedAt, endedAt time.Duration
	outcome            outcome
	written            fleetState
	observed           fleetState // after the write
	// excludedRelease is one that the command has found not to be active.
	excludedRelease string
}

func (o *operation) String() string {
	return fmt.Sprintf("%8.3f to %8.3f: %s: %s %+v", o.startedAt.Seconds(), o.endedAt.Seconds(), o.description, o.outcome, o.observed)
}

func (s fleetState) overwrite(other fleetState) fleetState {
	return fleetState{limits{cmp.Or(other.rackIngress, s.rackIngress), cmp.Or(other.siteLink, s.siteLink)}, cmp.Or(other.active, s.active)}
}

// checkLinearizable reports whether the commands could have run one at a time from
// initial. One with an unknown outcome takes effect at any time after its start, or never.
func checkLinearizable(initial fleetState, operations []*operation) porcupine.CheckResult {
	model := porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			previous, _ := state.(fleetState)
			applied, _ := input.(*operation)
			next := previous.overwrite(applied.written)
			return next.overwrite(applied.observed) == next && next.active != applied.excludedRelease, next
		},
	}
	var history []porcupine.Operation
	for _, issued := range operations {
		if issued.outcome != outcomeFailed {
			history = append(history, porcupine.Operation{Input: issued, Call: int64(issued.startedAt), Return: int64(issued.getLatestEffect())})
		}
	}
	return porcupine.CheckOperationsTimeout(model, history, time.Minute)
}

func (o *operation) getLatestEffect() time.Duration {
	if o.outcome == outcomeUnknown {
		return math.MaxInt64
	}
	return o.endedAt
}

// checkActivations returns an error unless each release that a server has activated after
// the first is explained by a command that may be later than that of the release before it.
func checkActivations(activated []string, operations []*operation) error {
	var notBefore time.Duration
	for index := 1; index < len(activated); index++ {
		earliestStart := time.Duration(math.MaxInt64)
		for _, issued := range operations {
			if issued.written.active == activated[index] && issued.outcome != outcomeFailed && issued.getLatestEffect() >= notBefore {
				earliestStart = min(earliestStart, issued.startedAt)
			}
		}
		if earliestStart == math.MaxInt64 {
			return fmt.Errorf("no command explains the last of the activations %s", strings.Join(activated[:index+1], ", "))
		}
		notBefore = max(notBefore, earliestStart)
	}
	return nil
}

func TestCheckersRefuseAnUndoneCommand(t *testing.T) {
	publishRelease := func(name string, start time.Duration, result outcome) *operation {
		return &operation{startedAt: start, endedAt: start + 1, outcome: result, written: fleetState{active: name}}
	}
	for result, expected := range map[outcome]porcupine.CheckResult{
		outcomeSucceeded: porcupine.Illegal, outcomeFailed: porcupine.Illegal, outcomeUnknown: porcupine.Ok,
	} {
		operations := []*operation{
			publishRelease("v2", 10, result), publishRelease("v3", 20, outcomeSucceeded),
			{startedAt: 30, endedAt: 31, outcome: outcomeSucceeded, observed: fleetState{active: "v2"}},
		}
		require.Equal(t, expected, checkLinearizable(fleetState{active: "v1"}, operations), result)
		require.Equal(t, expected == porcupine.Ok, checkActivations([]string{"v1", "v3", "v2"}, operations) == nil, result)
	}
}
