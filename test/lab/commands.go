package lab

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// Modes of the steps that run a command. By default the command must succeed.
const (
	modeRefused = "refused"  // it must fail and have no effect
	modeMayFail = "may-fail" // either result is correct
	// A publication must commit, and is then ended. Too few servers may be reachable for it to succeed.
	modeUntilCommitted = "until-committed"
)

// backgroundCommands are the commands that run while later steps execute.
type backgroundCommands struct {
	running sync.WaitGroup
	cancels []context.CancelFunc
}

// kill ends the commands with SIGKILL and waits for them.
func (c *backgroundCommands) kill() {
	for _, cancel := range c.cancels {
		cancel()
	}
	c.cancels = nil
	c.running.Wait()
}

func (r *run) killCommands(context.Context, scenario.Step, []*testbed.Node) error {
	r.commands.kill()
	return nil
}

func (r *run) joinCommands(ctx context.Context, _ scenario.Step, _ []*testbed.Node) error {
	for _, cancel := range r.commands.cancels {
		defer context.AfterFunc(ctx, cancel)()
	}
	r.commands.running.Wait()
	return context.Cause(ctx)
}

func (r *run) publishRelease(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	if r.scenario.Release.IsCold {
		if err := r.dropCachedFiles(r.releases[step.Release]); err != nil {
			return err
		}
	}
	if fleet := r.scenario.Fleet; fleet.ReservesMemory && fleet.Storage == "tmpfs" {
		if err := r.reserve.fill(ctx, r.bed.Directory, int64(r.scenario.Release.Size)*int64(len(r.bed.Servers)+1)); err != nil {
			return err
		}
	}
	release := r.releases[step.Release]
	if slices.Contains(step.Args, "--stage") {
		step.Release = "" // No server may activate it, so it has no clock and no entry in the history.
	}
	publish := func(ctx context.Context) error { return r.distributor.Publish(ctx, release, step) }
	if step.Mode == modeUntilCommitted {
		return r.startCommand(ctx, step, nodes, func(ctx context.Context) error { return r.publishUntilCommitted(ctx, step.Release, publish) })
	}
	return r.startCommand(ctx, step, nodes, publish)
}

// publishUntilCommitted runs publish until it ends, or the trackers have committed the release called name.
// It returns every failure of publish, except that too few servers have stored a record that the trackers show.
func (r *run) publishUntilCommitted(ctx context.Context, name string, publish func(context.Context) error) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	checkCommitted := func(status *fleetStatus) error {
		if status.TargetRelease != name || status.UploadingRelease == name {
			return fmt.Errorf("release %s is not committed", name)
		}
		return nil
	}
	publishCtx, cancel := context.WithCancel(ctx)
	statusErrors := make(chan error)
	go func() {
		err := product.waitForStatus(publishCtx, checkCommitted)
		cancel()
		statusErrors <- err
	}()
	err = publish(publishCtx)
	cancel()
	statusErr := <-statusErrors
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled), hasExited && !exit.Exited(): // It was killed.
		return statusErr
	case strings.Contains(err.Error(), "has stored it"):
		status, err := product.getStatus(ctx)
		if err != nil {
			return err
		}
		return checkCommitted(status)
	default:
		return err
	}
}

func (r *run) rollBackRelease(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	step.Args = append([]string{"rollback", step.Release}, step.Args...)
	return r.runCommand(ctx, step, nodes)
}

// runCommand runs any operator command. In its args, ${rate} is the step's share of the uplink rate.
func (r *run) runCommand(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	rate := fmt.Sprintf("%.0fkbit", step.Share*float64(r.scenario.Topology.UplinkRate)/1e3)
	var args []string
	for _, arg := range step.Args[1:] {
		args = append(args, strings.ReplaceAll(arg, "${rate}", rate))
	}
	return r.startCommand(ctx, step, nodes, func(ctx context.Context) error {
		_, err := product.runOperatorCommand(ctx, step.Args[0], args...)
		return err
	})
}

// startCommand runs command in the foreground or the background. If step names a
// release, it restarts the clock and records the command as a publication.
func (r *run) startCommand(ctx context.Context, step scenario.Step, nodes []*testbed.Node, command func(context.Context) error) error {
	if step.Release != "" && step.Mode != modeRefused {
		r.target = r.releases[step.Release]
		if !step.KeepsClock {
			if err := r.resetClock(ctx, step, nodes); err != nil {
				return err
			}
		}
	}
	if !step.IsBackground {
		return errors.Join(r.recordCommand(ctx, step, nodes, command), context.Cause(ctx))
	}
	ctx, cancel := context.WithCancel(ctx)
	r.commands.cancels = append(r.commands.cancels, cancel)
	r.commands.running.Go(func() {
		if err := r.recordCommand(ctx, step, nodes, command); err != nil {
			r.abort(err)
		}
	})
	return nil
}

// recordCommand runs command and returns an error if its result contradicts the step's mode.
func (r *run) recordCommand(ctx context.Context, step scenario.Step, nodes []*testbed.Node, command func(context.Context) error) error {
	publication := history.Publication{Release: step.Release, Start: time.Now(), Outcome: history.OutcomeCommitted}
	err := command(ctx)
	publication.End = time.Now()
	if err != nil {
		r.options.Logger.Info("command failed", "error", err)
		publication.Outcome = history.OutcomeUnknown
		if step.Mode == modeRefused {
			publication.Outcome = history.OutcomeRefused
		}
	}
	if slices.Contains(step.Args, "--wait") {
		for _, node := range nodes {
			publication.Awaited = append(publication.Awaited, node.Name)
		}
	}
	if step.Release != "" {
		r.recorder.AddPublication(publication)
	}
	switch {
	case step.Mode == modeRefused && err == nil:
		return errors.New("the command succeeded, expected it to be refused")
	case step.Mode == "", step.Mode == modeUntilCommitted:
		return err
	default:
		return nil
	}
}
