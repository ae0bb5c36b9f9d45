package agent

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// switcher connects the activator of one channel to the node. It implements runner.Server.
type switcher struct {
	channel    string
	node       *node
	reconciler *reconciler
	activator  *runner.Activator
	// plan is the channel's part of the reconciler's last plan.
	plan atomic.Pointer[channelPlan]
	// lostPosition is agentstate.Inputs.LostPosition, or nil.
	lostPosition atomic.Pointer[record.Position]
	// possibleHolder is agentstate.Inputs.PossibleHolder, or nil.
	possibleHolder atomic.Pointer[string]
	lastDecision   decisionConfirmation
	// waitingSince is when the switch has begun to wait for a confirmation, or nil.
	waitingSince atomic.Pointer[time.Time]

	stop          func()             // awaits the activator; nil until that runs; owned by the reconciler's goroutine
	gate          switchGate         // owned by the reconciler's goroutine
	isMarkedWrong *bool              // the last value that markWrongVariant has stored; owned by the reconciler's goroutine
	variantNames  *[]string          // the last value that storeVariantMarks has stored; owned by the reconciler's goroutine
	repairs       repairObserver     // owned by the activator's goroutine
	confirmation  switchConfirmation // owned by the activator's goroutine
}

// readInputs returns the inputs for state, without IsCaughtUp and VerifiedIDs.
func (s *switcher) readInputs(state record.State, heldDigests []manifest.Digest) agentstate.Inputs {
	inputs := agentstate.Inputs{Fleet: state, HeldDigests: heldDigests, LinkedDigest: s.node.store.GetManifestDigest(s.activator.GetMachine().GetLinkedID())}
	if planned := s.plan.Load(); planned != nil {
		inputs.Backlog = planned.inputs.Backlog
	}
	if name := s.possibleHolder.Load(); name != nil {
		inputs.PossibleHolder = *name
	}
	inputs.Assignment, inputs.HasController = s.node.getAssignment(s.channel)
	if position := s.lostPosition.Load(); position != nil {
		inputs.LostPosition = *position
	}
	return inputs
}

// storeVariantMarks stores the variant of the symlink for the readiness checks. Without a history, it is known only from those files.
func (s *switcher) storeVariantMarks(view *agentstate.View, state record.State) {
	if view.Current == (agentstate.Release{}) {
		s.markWrongVariant(view.GetLinkedID() != manifest.Digest{} && s.node.store.HasOtherVariant(s.channel, s.node.config.Self.Labels), state)
		return
	}
	s.markWrongVariant(view.HasWrongVariant(), state)
	if names := view.ListVariantNames(); (s.variantNames == nil || !slices.Equal(*s.variantNames, names)) && s.node.store.StoreVariants(s.channel, names) == nil {
		s.variantNames = &names
	}
}

// markWrongVariant stores isWrong for the readiness checks. Without a record in state, it removes no mark. The next pass repeats a failed call.
func (s *switcher) markWrongVariant(isWrong bool, state record.State) {
	if s.isMarkedWrong != nil && *s.isMarkedWrong == isWrong || !isWrong && state.Position == (record.Position{}) {
		return
	}
	if s.node.storeWrongVariantMark(s.channel, isWrong) {
		s.isMarkedWrong = &isWrong
	}
}

func (n *node) storeWrongVariantMark(channel string, isWrong bool) (isStored bool) {
	err := n.store.MarkWrongVariant(channel, isWrong)
	if err != nil && isWrong {
		n.config.Logger.Warn("the active release is not marked as a wrong variant", "channel", channel, "error", err)
	}
	return err == nil
}

func (s *switcher) PrepareDecision(machine *agentstate.Machine) agentstate.Inputs {
	planned := s.plan.Load()
	if current := planned.usable[machine.Current.GetID()]; current != nil && current.IsSealed() {
		s.repairs.reloadAfterRepair(machine, current, planned.inputs.Fleet.IsCordoned(s.node.config.Self.Name))
	}
	inputs := planned.inputs
	inputs.IsIsolated = false // The plan has it only for the report.
	for id, release := range planned.usable {
		if _, isSwitchDue := planned.needs.RehashTimes[id]; isSwitchDue && release.PrepareSwitch(s.channel) || !isSwitchDue && release.IsSealed() {
			inputs.VerifiedIDs = append(inputs.VerifiedIDs, id)
		}
	}
	if planned.ungranted == nil || !inputs.IsCaughtUp || !slices.Contains(inputs.VerifiedIDs, planned.ungranted.GetID()) {
		s.confirmation.request.isCanceled = true
	} else {
		inputs.IsIsolated = !s.confirmation.checkSwitch(s.node.confirmer, planned.ungranted.Position, time.Now())
	}
	s.noteWaiting(inputs.IsIsolated)
	s.lastDecision.recordDecision(!inputs.IsIsolated, time.Now())
	return inputs
}

// checkAttempt returns the release of machine.Attempt, or runner.ErrSuperseded. needsConfirmation is set if its switch needs a confirmed decision.
func (s *switcher) checkAttempt(machine *agentstate.Machine) (release *storage.Release, needsConfirmation bool, err error) {
	attempt := machine.Attempt
	// The ledger is ahead of the plan.
	planned, newest := s.plan.Load(), s.node.ledger.GetNewest().GetState().ResolveVariants(s.node.config.Self.Labels)
	view := machine.Evaluate(s.readInputs(newest, planned.inputs.HeldDigests))
	assigned, release := view.Assigned, planned.usable[attempt.Release.GetID()]
	if release == nil || attempt.Purpose == agentstate.PurposeActivate && (assigned == nil || assigned.Position != attempt.Release.Position) {
		return nil, false, runner.ErrSuperseded
	}
	return release, attempt.Purpose == agentstate.PurposeActivate && !attempt.NeedsGrant && view.HasUngrantedSwitch(), nil
}

func (s *switcher) SwitchSymlink(machine *agentstate.Machine) error {
	release, needsConfirmation, err := s.checkAttempt(machine)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if needsConfirmation && !s.lastDecision.isRecent(startedAt) {
		return errUnconfirmedSwitch
	}
	checkRename := func() error {
		_, needsConfirmation, err := s.checkAttempt(machine)
		if err == nil && needsConfirmation && !s.lastDecision.permitsRename(machine.Attempt.Release.Position, startedAt, time.Now()) {
			return errUnconfirmedSwitch
		}
		return err
	}
	switch _, err := s.node.store.ActivateIfPermitted(s.channel, release, checkRename); {
	case errors.Is(err, storage.ErrNotSealed), errors.Is(err, storage.ErrClosed):
		return runner.ErrSuperseded
	case errors.Is(err, storage.ErrSymlinkNotSynced):
		// The history is durable, so a restart after a power loss restores the symlink.
		s.node.config.Logger.Warn("symlink not synced; retrying", "channel", s.channel, "error", err)
	case err != nil:
		return fmt.Errorf("switch to release %q: %w", machine.Attempt.Release.Name, err)
	}
	return nil
}

func (s *switcher) GetReleasePath(id manifest.Digest) string { return s.node.store.GetReleasePath(id) }

// ListActivators returns those of the default channel, of the other named ones, and then of the rest.
func (s *switcher) ListActivators() []*runner.Activator {
	var primary, named, matched []*runner.Activator
	for _, channel := range s.reconciler.plan.Load().channels {
		switch _, isNamed := s.reconciler.subscriptions.hooks[channel.needs.Name]; {
		case channel.needs.Name == record.DefaultChannel:
			primary = append(primary, channel.switcher.activator)
		case isNamed:
			named = append(named, channel.switcher.activator)
		default:
			matched = append(matched, channel.switcher.activator)
		}
	}
	return slices.Concat(primary, named, matched)
}

// isIdle reports whether the activator has no attempt, and no drain to end.
func (s *switcher) isIdle() bool {
	machine := s.activator.GetMachine()
	return machine.Attempt == agentstate.Attempt{} && !machine.IsDrained && !machine.HasFailedUndrain
}

// repairedRelease is the part of storage.Release that a repairObserver needs.
type repairedRelease interface {
	GetOldDamageCount() int64
	ClearOldDamage()
}

// repairObserver repeats the hook if the service may have loaded damaged bytes.
type repairObserver struct {
	logger              *slog.Logger
	reloadedDamageCount int64 // the result of GetOldDamageCount for which the service was reloaded
}

func (o *repairObserver) reloadAfterRepair(machine *agentstate.Machine, current repairedRelease, isCordoned bool) {
	switch damageCount := current.GetOldDamageCount(); {
	case isCordoned, machine.Attempt != agentstate.Attempt{}:
	case damageCount > o.reloadedDamageCount:
		o.logger.Warn("bit rot in the active release was repaired; the service may have loaded it", "release_id", machine.Current.GetID().String())
		o.reloadedDamageCount = damageCount
		machine.RequestReload()
	case o.reloadedDamageCount > 0 && !machine.HookState.IsUnfinished():
		current.ClearOldDamage()
	}
}
