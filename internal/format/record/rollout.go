package record

import (
	"errors"
	"fmt"
	"slices"
)

// Limits of the past rollouts of a Channel.
const (
	MaxPastRolloutCount = 8
	maxOutcomeLength    = 32 // bytes
)

// PastRollout is the rollout of a release that was active, and has been replaced.
type PastRollout struct {
	Release Release
	// Outcome is empty if the command that replaced the release observed none.
	Outcome string
	// IsGood is set if the release is fit as the target of a rollback.
	IsGood bool
	// HadNoPlan is set if the release is known to have had no plan at its replacement.
	HadNoPlan bool
}

// The values of PastRollout.Outcome for a release whose activation has failed, and for one that ran everywhere.
const (
	OutcomeFailed    = "activation_failed"
	OutcomeSucceeded = "succeeded"
)

// AddPastRollout prepends past to a copy of PastRollouts. Beyond the limit, it drops the oldest that is not the last good one.
func (c *Channel) AddPastRollout(past PastRollout) {
	c.PastRollouts = append([]PastRollout{past}, c.PastRollouts...)
	if last := len(c.PastRollouts) - 1; last == MaxPastRolloutCount {
		if slices.IndexFunc(c.PastRollouts, func(other PastRollout) bool { return other.IsGood }) == last {
			last--
		}
		c.PastRollouts = slices.Delete(c.PastRollouts, last, last+1)
	}
}

// HookRetry is one selector of a retry-hook command that a later one has followed.
type HookRetry struct {
	Position Position
	// Server is empty if the command selected every server.
	Server string
}

func validatePastRollouts(rollouts []PastRollout, recordPosition Position) error {
	if len(rollouts) > MaxPastRolloutCount {
		return fmt.Errorf("%d past rollouts exceed the limit of %d", len(rollouts), MaxPastRolloutCount)
	}
	var problems []error
	for _, rollout := range rollouts {
		if len(rollout.Outcome) > maxOutcomeLength {
			return fmt.Errorf("rollout outcome of %d bytes exceeds the limit of %d", len(rollout.Outcome), maxOutcomeLength)
		}
		problems = append(problems, rollout.Release.validate(recordPosition), validateText("rollout outcome", rollout.Outcome))
	}
	return errors.Join(problems...)
}

func validateHookRetries(retries []HookRetry, recordPosition Position) error {
	if len(retries) > MaxCanaryCount {
		return fmt.Errorf("%d earlier hook retries exceed the limit of %d", len(retries), MaxCanaryCount)
	}
	var problems []error
	for _, retry := range retries {
		if retry.Position.Compare(recordPosition) > 0 {
			return fmt.Errorf("earlier hook retry %s is above its record's position %s", retry.Position, recordPosition)
		}
		problems = append(problems, validateText("server of a hook retry", retry.Server))
	}
	return errors.Join(problems...)
}
