package activation

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// delegationRetryDelay is the time after which delegateDrain selects again, since a channel may have been removed.
const delegationRetryDelay = time.Second

var errNoDrainAdopter = errors.New("no channel has both a hook and a release")

// delegateDrain returns nil once another channel has stored the drain.
func (a *Activator) delegateDrain(ctx context.Context) error {
	for ctx.Err() == nil {
		activators := a.config.Server.ListActivators()
		index := slices.IndexFunc(activators, func(other *Activator) bool { return other != a && other.GetMachine().CanAdoptDrain() })
		if index < 0 {
			a.config.Logger.Warn("the server stays drained", "error", errNoDrainAdopter)
			return errNoDrainAdopter
		}
		stored := make(chan struct{})
		select {
		case activators[index].drainRequests <- stored:
			<-stored
			a.config.Logger.Info("the channel has no release, so the hook of another ends the drain", "other_channel", activators[index].config.Channel)
			return nil
		case <-time.After(delegationRetryDelay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// hasDrainAdopter returns activationstate.Inputs.HasDrainAdopter. A running attempt may end the drain by itself.
func (a *Activator) hasDrainAdopter() bool {
	return a.machine.HasFailedUndrain && slices.ContainsFunc(a.config.Server.ListActivators(), func(other *Activator) bool {
		machine := other.GetMachine()
		return other != a && machine.CanAdoptDrain() && machine.Attempt == activationstate.Attempt{}
	})
}

// reportUndrain clears State.HasFailedUndrain, since the hook of another channel has succeeded. It never blocks.
func (a *Activator) reportUndrain() {
	a.isUndrainedByOther.Store(true)
	a.Wake()
}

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
