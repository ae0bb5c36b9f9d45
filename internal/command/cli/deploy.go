package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

type deployCommand struct {
	Source string `arg:"" help:"Source of the release, as for publish. Omit it for a release that is staged, or to follow one that is being deployed." name:"source-dir" optional:""`

	planFlags

	Replace bool `help:"Replace a running rollout even if that has itself overtaken or waited for another. Otherwise the command waits for its end."`
	Wait    bool `default:"true" help:"Follow the plan to its end; if false, return once it is committed. Default: true."`

	publicationFlags
	channelCommandFlags
}

// Validate is called by kong after it has applied the flags.
func (c *deployCommand) Validate() error {
	if c.Source == "" && c.Base != "" {
		return errors.New("--base requires a source")
	}
	return cmp.Or(c.validatePlan(), c.validatePublication(c.Source))
}

func (c *deployCommand) Run(ctx context.Context, environment *environment, root *rootCommand) error {
	if err := delegateToWorker(ctx, c.Source, root); err != nil {
		return err
	}
	return c.runOperator(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) error {
		run := &deployment{deployCommand: c, environment: environment, operator: operatorClient, plan: c.buildPlan(), startTime: time.Now()}
		err := run.deployRelease(ctx)
		if !errors.Is(err, operator.ErrSuperseded) || c.DryRun {
			return err
		}
		// A repeated command reports the failure of its plan, also without --wait.
		if rollout := operatorClient.FindRolledBackRollout(ctx, string(c.Name)); rollout != nil {
			return cmp.Or(printRollout(environment, rollout), run.waitForPlan(ctx, rollout))
		}
		return err
	})
}

// deployment is one run of a deployCommand.
type deployment struct {
	*deployCommand

	environment *environment
	operator    *operator.Operator
	plan        *record.Plan
	startTime   time.Time
}

func (d *deployment) deployRelease(ctx context.Context) error {
	preview, err := d.operator.PreviewPlan(ctx, string(d.Name), d.plan)
	if err == nil && preview != nil {
		err = d.environment.printResult(formatPlan(preview), map[string]any{"plan": preview})
	}
	switch {
	case err != nil:
		return err
	case d.Source == "" && d.DryRun:
		if err := d.operator.CheckDeployable(ctx, string(d.Name)); err != nil {
			return err
		}
		return d.environment.printResult(fmt.Sprintf("Dry run of release %s; nothing is changed.\n", d.Name), map[string]any{"channel": d.Channel, "release": d.Name, "is_dry_run": true})
	case d.Source == "":
		return d.followPlan(ctx, d.environment, d.operator, d.deployStaged)
	}
	request, err := d.buildRequest(d.Source, d.Credentials)
	if request.Plan, request.ReplacesPinned = d.plan, d.Replace; err != nil {
		return err
	}
	return d.runPublication(ctx, d.environment, d.operator, request, d.followPlan)
}

// deployStaged is the rolloutStarter of a deployment without a source.
func (d *deployment) deployStaged(ctx context.Context, operatorClient *operator.Operator) (*operator.Rollout, error) {
	if !d.Replace {
		if err := operatorClient.WaitForTurn(ctx, string(d.Name), d.plan); err != nil {
			return nil, err
		}
	}
	return operatorClient.DeployStaged(ctx, string(d.Name), d.plan, d.SkipRehash)
}

// followPlan is the rolloutFollower of a deployment.
func (d *deployment) followPlan(ctx context.Context, environment *environment, operatorClient *operator.Operator, start rolloutStarter) error {
	rollout, err := startRollout(ctx, environment, operatorClient, start)
	if err != nil {
		return err
	}
	if hasPlanFlags := d.Source != "" || len(d.Step) > 0; hasPlanFlags && !rollout.HasPlan(*d.plan) {
		environment.warnf("release %q was already active without this plan, and its rollout continues unchanged", d.Name)
	}
	if !d.Wait {
		return nil
	}
	return d.waitForPlan(ctx, rollout)
}

func (d *deployment) waitForPlan(ctx context.Context, rollout *operator.Rollout) error {
	result, err := d.operator.WaitForPlan(ctx, rollout)
	elapsed := time.Since(d.startTime).Round(time.Millisecond)
	var text string
	if err == nil {
		text = fmt.Sprintf("Release %s is deployed on %s after %s.\n", d.Name, fleetstatus.FormatCount(result.DoneCount, "server"), elapsed)
	}
	if err == nil && result.UnfinishedCount > 0 {
		d.environment.warnf("the plan has succeeded without %s", fleetstatus.JoinNames(result.UnfinishedServers, maxPrintedPathCount))
	}
	return cmp.Or(err, d.environment.printResult(text, struct {
		*operator.PlanResult

		ElapsedSeconds float64 `json:"elapsed_seconds"`
	}{result, elapsed.Seconds()}))
}

func formatPlan(plan *fleetstatus.Plan) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Each step bakes for %s, and %s.\n", plan.GetBakeDuration(), fleetstatus.EscapeText(plan.DescribeFailurePolicy()))
	for index, step := range plan.Steps {
		fmt.Fprintf(&text, "  Step %d: %s (%s)\n", index+1, fleetstatus.EscapeText(step.Selectors), fleetstatus.FormatCount(step.ServerCount, "server"))
	}
	return text.String()
}
