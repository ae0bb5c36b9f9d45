package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// planFlags describe a record.Plan.
type planFlags struct {
	Step        []planStep   `help:"Servers of the next step: server=NAME, rack=SITE/RACK, site=SITE, label=KEY=VALUE, percent=N or all. A plus sign intersects selectors, and a comma unites them. Repeatable. A last step has every server." placeholder:"SELECTOR" nonempty:"" scoped:"" sep:"none"`
	Bake        duration     `default:"1m" help:"Time for which the servers of each step, the last included, must be healthy. Up to half of those that a step adds may be down." placeholder:"DURATION"`
	OnFailure   string       `default:"halt" enum:"halt,rollback" help:"What follows a failure: halt, or rollback to the newest release that is known to be good." placeholder:"POLICY"`
	MaxFailures failureLimit `help:"Continue although this many servers, or this share such as 1%, have failed. Default: 0." placeholder:"N"`

	ProgressTimeout duration `default:"30m" help:"Time after its grant, or after its last healthy report, by which a server must be healthy and reporting. It has failed after that. 0 waits indefinitely." placeholder:"DURATION"`
}

func (f *planFlags) validatePlan() error {
	steps := f.buildPlan().Steps
	switch selectorCount := len(slices.Concat(steps...)); {
	case slices.ContainsFunc(steps, func(step record.Step) bool { return len(step) == 0 }):
		return errors.New("--step all must be the last step")
	case len(steps) > record.MaxStepCount || selectorCount > record.MaxCanaryCount:
		return fmt.Errorf("%d steps with %d selectors exceed the limit of %d steps or %d selectors", len(steps), selectorCount, record.MaxStepCount, record.MaxCanaryCount)
	case time.Duration(f.Bake) > record.MaxBakeDuration:
		return fmt.Errorf("--bake %s exceeds the limit of %s", time.Duration(f.Bake), record.MaxBakeDuration)
	case time.Duration(f.ProgressTimeout) > record.MaxBakeDuration:
		return fmt.Errorf("--progress-timeout %s exceeds the limit of %s", time.Duration(f.ProgressTimeout), record.MaxBakeDuration)
	default:
		return nil
	}
}

func (f *planFlags) buildPlan() *record.Plan {
	plan := &record.Plan{
		BakeDuration: time.Duration(f.Bake).Truncate(time.Millisecond), RollsBack: f.OnFailure == "rollback",
		MaxFailureCount: f.MaxFailures.count, MaxFailurePercent: f.MaxFailures.percent,
		ProgressTimeout: (time.Duration(f.ProgressTimeout) + time.Millisecond - 1).Truncate(time.Millisecond),
	}
	for index, step := range f.Step {
		if len(step.selectors) > 0 || index < len(f.Step)-1 {
			plan.Steps = append(plan.Steps, step.selectors)
		}
	}
	return plan
}

// planStep is one value of --step. "all" has no selectors.
type planStep struct{ selectors record.Step }

// UnmarshalText parses "all", or selectors that commas separate.
func (s *planStep) UnmarshalText(text []byte) error {
	if s.selectors = nil; strings.EqualFold(strings.TrimSpace(string(text)), "all") {
		return nil
	}
	for field := range strings.SplitSeq(string(text), ",") {
		selector := parseSelector(field)
		if selector == (record.Selector{}) {
			return fmt.Errorf("selector %q: expected server=NAME, rack=SITE/RACK, site=SITE, label=KEY=VALUE, percent=N from 1 to 100, or all by itself", field)
		}
		s.selectors = append(s.selectors, selector)
	}
	return nil
}

// parseSelector returns the intersection of the terms that plus signs separate, or zero if text is invalid.
func parseSelector(text string) (selector record.Selector) {
	var pairs []string
	for term := range strings.SplitSeq(text, "+") {
		key, value, _ := strings.Cut(term, "=")
		isValid := false
		switch value = strings.TrimSpace(value); strings.ToLower(strings.TrimSpace(key)) {
		case "server":
			isValid, selector.Server = selector.Server == "", value
		case "site":
			isValid, selector.Site = selector.Site == "", value
		case "rack":
			site, rack, _ := strings.Cut(value, "/")
			isValid, selector.Site, selector.Rack = selector.Site == "" && site != "" && rack != "", site, rack
		case "label":
			pairs = append(pairs, value)
			labels, err := topology.ParseLabels(pairs...)
			isValid, selector.Labels = err == nil, labels
		case "percent":
			percent, err := strconv.Atoi(strings.TrimSuffix(value, "%"))
			isValid, selector.Percent = selector.Percent == 0 && err == nil && percent >= 1 && percent <= 100, percent
		}
		if !isValid || value == "" {
			return record.Selector{}
		}
	}
	return selector
}

// failureLimit is the value of --max-failures.
type failureLimit struct{ count, percent int }

// UnmarshalText parses "N" or "N%".
func (l *failureLimit) UnmarshalText(text []byte) error {
	digits, isPercent := strings.CutSuffix(strings.TrimSpace(string(text)), "%")
	switch number, err := strconv.ParseInt(strings.TrimSpace(digits), 10, 32); {
	case err != nil, number < 0, isPercent && number > 100:
		return fmt.Errorf("%q: expected a number of servers such as 2, or a whole percentage from 0%% to 100%%", text)
	case isPercent:
		*l = failureLimit{percent: int(number)}
	default:
		*l = failureLimit{count: int(number)}
	}
	return nil
}
