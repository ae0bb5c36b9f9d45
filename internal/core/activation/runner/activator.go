// Package runner performs the actions of an agentstate.Machine, and stores its state.
//
// The goroutine of Activator.Run owns the machine. It stores each change before it
// starts the next action, and before other goroutines can read that change. A write that
// fails or hangs delays only a switch. The result of a health check is readable before it is stored.
package runner

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

// Server is the part of an agent that an Activator uses.
type Server interface {
	// PrepareDecision returns the inputs of the next decision. It may call machine.RequestReload.
	PrepareDecision(machine *agentstate.Machine) agentstate.Inputs
	// SwitchSymlink points the symlink at the release of machine.Attempt, or returns ErrSuperseded.
	SwitchSymlink(machine *agentstate.Machine) error
	GetReleasePath(id manifest.Digest) string
	// ListActivators returns those of all subscribed channels, in the order in which they are asked to adopt a drain.
	ListActivators() []*Activator
}

// ErrSuperseded reports that the newest record no longer assigns the release, or that the release is no longer verified.
var ErrSuperseded = errors.New("release is superseded")

// Config configures an Activator.
type Config struct {
	StateDirectory string
	Self           topology.Member
	Channel        string
	// LinkedID is the record.Release.GetID of the release that the symlink names; zero if there is none.
	LinkedID manifest.Digest
	// RetainedCount is the number of activated releases to retain, at least 1.
	RetainedCount                     int
	MaxReloadPercent, MaxFailureCount int
	Hook                              Hook
	Server                            Server
	Host                              *Host
	// OnChange is called after the result of GetMachine or GetSwitchError has changed. It must not block.
	OnChange func()
	// FlushReport precedes each hook, which may crash the host.
	FlushReport func(context.Context)
	Logger      *slog.Logger
}

// Activator activates the releases of one channel on one server.
type Activator struct {
	config        Config
	historyPath   string
	wake          wakeup.Signal
	drainRequests chan drainRequest
	hookExits     chan chan<- struct{} // see storeHookExit
	// These are values of eventCount: the end of the last drain, and the argument of reportUndrain.
	drainEvent, undrainEvent atomic.Uint64
	published                publishedMachine
	gapPosition              *record.Position // see history.GapPosition
	watchdog                 switchWatchdog
	ownsHost                 atomic.Bool // see acquireHost
	hookOutput               atomic.Pointer[outputRecorder]
	lastFailure              atomic.Pointer[commandError]
	blockedHookID            atomic.Pointer[string] // see history.BlockedHookID
	switchError              atomic.Pointer[error]
	saveError                atomic.Pointer[error] // points to the result of the last write

	// Only Run's goroutine uses the remaining fields.
	machine   agentstate.Machine
	hookRunID string
	disk      diskWriter
	// After Open, stored is used only by the writes of disk, and while none is blocked. writeHistory is history.write, except in tests.
	stored       history
	writeHistory func(history, string) error
	backup       *history // until the first record
}

// Open loads the activation history, and kills what an interrupted hook has left
// running. A damaged history is discarded, which is safe because a server catches
// up with the fleet before it activates.
func Open(config Config) (*Activator, error) {
	a := &Activator{config: config, historyPath: getHistoryPath(config.StateDirectory, config.Channel), wake: wakeup.NewSignal(), drainRequests: make(chan drainRequest), hookExits: make(chan chan<- struct{})}
	a.disk.onLateEnd, a.writeHistory = a.Wake, history.write
	var err error
	if a.stored, err = readHistory(a.historyPath, config.LinkedID); errors.Is(err, errDamagedHistory) {
		config.Logger.Warn("activation history discarded", "error", err)
	} else if err != nil {
		return nil, err
	}
	if err := a.stored.createReserve(a.historyPath, config.RetainedCount); err != nil {
		config.Logger.Warn("no space is reserved for the activation history", "error", err)
	}
	a.saveError.Store(new(error))
	a.blockedHookID.Store(new(a.stored.BlockedHookID))
	a.backup, a.gapPosition = a.loadBackup(), a.stored.GapPosition
	a.killInterruptedHook(&a.stored)
	a.startMachine(a.migrateFailedUndrain(a.stored))
	a.commitChanges()
	return a, nil
}

func (a *Activator) startMachine(stored agentstate.State) {
	config, hook := &a.config, &a.config.Hook
	a.machine = agentstate.Start(agentstate.Config{
		Self: config.Self, Channel: config.Channel, RetainedCount: config.RetainedCount, BootID: config.Host.bootID, ProcessID: mathrand.Uint64(),
		MaxReloadPercent: config.MaxReloadPercent, MaxFailureCount: config.MaxFailureCount,
		HasActivationHook: hook.Command != "", HasPreActivationHook: hook.PreActivationCommand != "", RevertsOnFailure: hook.RevertsOnFailure,
		HasHealthCheck: hook.HealthCheck.Command != "", HealthFailureThreshold: hook.HealthCheck.FailureThreshold,
	}, stored, config.LinkedID)
}

func (a *Activator) killInterruptedHook(stored *history) {
	if stored.HookRunID == "" && !stored.State.HookState.IsUnfinished() {
		return
	}
	processes := hookProcesses{id: a.computeHookID(stored.State.Current, stored.HookRunID)}
	if err := processes.killAll(context.Background(), killTimeout); err != nil {
		a.recordBlockedHook(processes.id, err)
		a.config.Logger.Warn("interrupted activation hook not stopped", "error", err)
	}
}

// GetMachine returns an immutable snapshot. It never waits for the disk.
func (a *Activator) GetMachine() *agentstate.Machine {
	return cmp.Or(a.watchdog.failed.Load(), a.published.snapshot.Load())
}

// GetSwitchError returns the disk fault that delays the running switch, or nil.
func (a *Activator) GetSwitchError() error {
	if err := a.switchError.Load(); err != nil {
		return *err
	}
	return nil
}

// Wake requests a decision, since its inputs may have changed. It never blocks.
func (a *Activator) Wake() { a.wake.Notify() }

// Run performs the machine's actions and health checks until ctx ends. It then awaits them.
func (a *Activator) Run(ctx context.Context) {
	a.disk.timeout = cmp.Or(a.disk.timeout, hungWriteTimeout)
	var action worker[agentstate.Result]
	var healthChecks worker[struct{}]
	for ctx.Err() == nil {
		next := a.decide()
		if next.Kind == agentstate.ActionDrain && a.decide().Kind == agentstate.ActionCancel { // The write of the drain may have outlasted its grant.
			a.machine.FinishAction(agentstate.Result{IsCancelled: true, IsDrainSkipped: true})
			a.hookRunID = ""
			continue
		}
		if a.machine.Attempt == (agentstate.Attempt{}) || next.Kind == agentstate.ActionDelegateDrain { // The adopter may be waiting for the host.
			a.releaseHost()
		}
		if !a.machine.NeedsHealthChecks() {
			healthChecks.stop()
			a.published.moveHealthChecks(&a.machine) // They must not apply to the next hook.
		} else if healthChecks.results == nil {
			healthChecks.start(ctx, a.prepareHealthChecks())
		}
		if next.Kind == agentstate.ActionCancel {
			action.cancel()
		} else if next.Kind != agentstate.ActionNone {
			action.start(ctx, a.prepareAction(next))
		}
		drainRequests := a.drainRequests
		if action.results != nil {
			drainRequests = nil // The running hook may have enabled the service before that drain.
		}
		select {
		case request := <-drainRequests:
			a.machine.AdoptDrain(request.isRecent)
			a.drainEvent.Store(eventCount.Add(1))
			a.commitChanges()
			close(request.stored)
		case stored := <-a.hookExits:
			a.hookRunID = rand.Text() // No process has this ID, so a restart spares the service that the hook has started.
			a.commitChanges()
			close(stored)
		case result := <-action.results:
			action.stop()
			if a.machine.FinishAction(result); a.watchdog.stop() {
				a.machine.AbortAttempt(hungSwitchCause)
			}
			a.hookRunID = ""
		case <-a.wake:
		case <-ctx.Done():
		}
	}
	healthChecks.stop()
	if a.published.moveHealthChecks(&a.machine); action.results != nil {
		a.machine.FinishAction(<-action.results)
		action.stop()
	}
	a.watchdog.stop()
	a.releaseHost()
	a.hookRunID, a.disk.timeout = "", 0
	a.commitChanges()
}

func (a *Activator) decide() agentstate.Action {
	a.published.moveHealthChecks(&a.machine)
	hasDrainAdopter := a.hasDrainAdopter() // A channel that has become idle has called reportUndrain before.
	if a.isUndrainedByOther() {
		a.machine.HasFailedUndrain = false
	}
	inputs := a.config.Server.PrepareDecision(&a.machine)
	if inputs.HasDrainAdopter = hasDrainAdopter; a.backup != nil && inputs.Fleet.Position != (record.Position{}) {
		a.restoreBackup(inputs.Fleet)
		inputs.VerifiedIDs = nil // They were planned without the history.
	}
	next := a.machine.Decide(inputs)
	if next.Kind == agentstate.ActionDrain || next.Kind == agentstate.ActionLoad {
		a.hookRunID = rand.Text()
	} else if next.Kind == agentstate.ActionSwitch && a.machine.Attempt.NeedsGrant {
		a.watchdog.start(a.machine, a.config.OnChange)
	}
	a.commitChanges()
	return next
}

// commitChanges stores the machine's state, and then publishes the machine. The next call repeats a failed write.
func (a *Activator) commitChanges() {
	next := history{
		State: a.machine.State, HookRunID: a.hookRunID, BlockedHookID: *a.blockedHookID.Load(), GapPosition: a.gapPosition,
		IsUndrainKnown: a.machine.HookState == fleetstatus.HookFailed,
	}
	err := a.disk.runWrite(func() (err error) {
		if !reflect.DeepEqual(next, a.stored) {
			if err = a.writeHistory(next, a.historyPath); err == nil {
				a.stored = next
			}
		}
		return err
	})
	if err != nil && *a.saveError.Load() == nil {
		a.config.Logger.Warn("activation history not saved; a hook runs again after a restart", "error", err)
	}
	if a.saveError.Store(&err); a.published.replaceMachine(a.machine) {
		a.config.OnChange()
	}
}

// worker runs one goroutine at a time. results is nil while there is none.
type worker[T any] struct {
	results chan T
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func (w *worker[T]) start(ctx context.Context, run func(context.Context, chan<- T)) {
	ctx, w.cancel = context.WithCancel(ctx)
	w.results = make(chan T, 1)
	w.running.Go(func() { run(ctx, w.results) })
}

// stop awaits the goroutine, and discards its unread result.
func (w *worker[T]) stop() {
	if w.results != nil {
		w.cancel()
		w.running.Wait()
		w.results = nil
	}
}
