package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// delegationRetryDelay is the time after which delegateDrain selects again, since a channel may have been removed.
const delegationRetryDelay = time.Second

var errNoDrainAdopter = errors.New("no channel has both a hook and a release")

// drainRequest asks Run to store Machine.AdoptDrain, and then to close stored.
type drainRequest struct {
	isRecent bool
	stored   chan struct{}
}

// eventCount orders the drains and the hooks of all channels.
var eventCount atomic.Uint64

// delegateDrain returns nil once another channel has stored the drain.
func (a *Activator) delegateDrain(ctx context.Context, isRecent bool) error {
	for ctx.Err() == nil {
		activators := a.config.Server.ListActivators()
		index := slices.IndexFunc(activators, func(other *Activator) bool { return other != a && other.GetMachine().CanAdoptDrain() })
		if index < 0 {
			a.config.Logger.Warn("the server stays drained", "error", errNoDrainAdopter)
			return errNoDrainAdopter
		}
		stored := make(chan struct{})
		select {
		case activators[index].drainRequests <- drainRequest{isRecent, stored}:
			<-stored
			a.config.Logger.Info("the channel has no release, so the hook of another ends the drain", "other_channel", activators[index].config.Channel)
			return nil
		case <-time.After(delegationRetryDelay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// hasDrainAdopter returns agentstate.Inputs.HasDrainAdopter. A running attempt may end the drain by itself.
func (a *Activator) hasDrainAdopter() bool {
	return a.machine.HasFailedUndrain && slices.ContainsFunc(a.config.Server.ListActivators(), func(other *Activator) bool {
		machine := other.GetMachine()
		return other != a && machine.CanAdoptDrain() && machine.Attempt == agentstate.Attempt{}
	})
}

// reportUndrain follows the success of another channel's hook, which has started at startEvent. It never blocks.
func (a *Activator) reportUndrain(startEvent uint64) {
	for last := a.undrainEvent.Load(); last < startEvent && !a.undrainEvent.CompareAndSwap(last, startEvent); {
		last = a.undrainEvent.Load()
	}
	a.Wake()
}

// isUndrainedByOther reports whether such a hook has started after the last drain. An earlier one may have enabled the service before that.
func (a *Activator) isUndrainedByOther() bool { return a.undrainEvent.Load() > a.drainEvent.Load() }

// InheritDrains takes over the stored drain of each channel for which hasActivator is false, since that was removed
// or unsubscribed. It precedes Run. After an error, the next process finds those drains again.
func (a *Activator) InheritDrains(hasActivator func(channel string) bool) error {
	entries, err := os.ReadDir(a.config.StateDirectory)
	for _, entry := range entries {
		channel, path := strings.TrimSuffix(strings.TrimPrefix(entry.Name(), "activation-"), ".json"), filepath.Join(a.config.StateDirectory, entry.Name())
		if path == getHistoryPath(a.config.StateDirectory, record.DefaultChannel) {
			channel = record.DefaultChannel
		}
		if path != getHistoryPath(a.config.StateDirectory, channel) || hasActivator(channel) {
			continue
		}
		stored, _ := readHistoryFile(path, manifest.Digest{}) // empty after an error
		stored.State, stored.IsUndrainKnown = a.migrateFailedUndrain(stored), true
		if !stored.State.IsDrained && !stored.State.HasFailedUndrain {
			continue
		}
		a.machine.HasFailedUndrain, stored.State.IsDrained, stored.State.HasFailedUndrain = true, false, false
		if a.commitChanges(); *a.saveError.Load() != nil {
			return *a.saveError.Load()
		}
		err = errors.Join(err, stored.write(path))
	}
	return err
}
