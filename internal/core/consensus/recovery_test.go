package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// isForked reports whether any two trackers or servers hold conflicting records.
func (h *history) isForked() bool {
	var held []*record.Record
	for _, tracker := range h.trackers {
		held = append(held, tracker.ledger.GetNewest())
	}
	for _, server := range h.servers {
		held = append(held, server.ledger.GetNewest())
	}
	highest := slices.MaxFunc(held, record.ComparePositions)
	return slices.ContainsFunc(held, func(other *record.Record) bool { return !h.isDescendant(highest, h.findLastCommand(other)) })
}

// signRecovery returns the command with which an operator recovers trackers, or nil if they have no record.
func (h *history) signRecovery(trackers []*simulatedTracker) *command {
	var records []*record.Record
	for _, tracker := range trackers {
		records = append(append(records, tracker.ledger.GetNewest(), tracker.replica.GetPending()), tracker.ledger.listForks()...)
	}
	heads := record.ListHeads(records...)
	if len(heads) == 0 {
		return nil
	}
	return &command{parent: heads[0], signed: h.signRecord(heads[0], record.ActionRecoverGroup, listAddresses(trackers), heads[1:]...)}
}

// requireLosslessRecovery requires that a tracker reports a fork, if there is one, and
// that after one recovery every server holds a descendant of every successful command.
func (h *history) requireLosslessRecovery() {
	isReported := slices.ContainsFunc(h.trackers, func(tracker *simulatedTracker) bool { return len(tracker.ledger.listForks()) > 0 })
	require.True(h.t, isReported || !h.isForked(), "no tracker reports the fork")
	recovery := h.signRecovery(h.trackers).signed
	require.True(h.t, h.commitRecord(recovery, commandTimeout, h.trackers...), "the recovery is not committed")
	h.requireConverged(recovery)
	for _, issued := range h.commands[1:] { // the first only formed the group
		require.True(h.t, !issued.isSucceeded || h.isDescendant(recovery, h.findLastCommand(issued.signed)), "%s is lost", issued.signed.GetEnvelope())
	}
}

// injectDisaster starts a fault or an operator's mistake that can split the history, and schedules the next.
func (h *history) injectDisaster() {
	if h.isStopped {
		return
	}
	h.schedule(h.drawDuration(20*time.Second), h.injectDisaster)
	first := pickRandom(h.world, h.trackers)
	listed := slices.DeleteFunc(slices.Clone(h.trackers), func(tracker *simulatedTracker) bool {
		return tracker != first && (tracker.isDown || h.isCut(&first.host, &tracker.host) || h.random.IntN(2) == 0)
	})
	submitCommand := func(issued *command) {
		h.commands = append(h.commands, issued)
		for _, tracker := range listed {
			h.submitAt(tracker, issued, h.now+commandTimeout, func(isSucceeded bool) { issued.isSucceeded = issued.isSucceeded || isSucceeded })
		}
	}
	switch h.random.IntN(4) {
	case 0:
		h.replaceDisks(time.Second, listed...)
	case 1: // An operator with a fresh copy of the credentials finds rebuilt trackers, and no server.
		for _, server := range h.servers {
			server.isDown = true
			h.schedule(6*time.Second, func() { h.startServer(server) })
		}
		genesis := h.signRecord(nil, record.ActionFormGroup, listAddresses(h.trackers))
		for _, tracker := range h.trackers {
			tracker.disk = h.newDisk()
			_, err := tracker.ledger.Accept(genesis.Envelope) // they know no server to wait for
			require.NoError(h.t, err)
			h.startTracker(tracker)
		}
	default:
		if recovery := h.signRecovery(listed); recovery != nil {
			submitCommand(recovery)
		}
	}
}

// offerOtherFleet keeps offering every ledger with a record that of a second fleet, which outranks it.
func (h *history) offerOtherFleet() {
	addresses := []string{otherFleetAddress}
	other := h.signRecord(nil, record.ActionFormGroup, addresses)
	for range 100 {
		other = h.signRecord(h.signRecord(other, record.ActionRotateKey, addresses), record.ActionRecoverGroup, addresses)
	}
	h.repeatOn(&host{}, time.Second, func() {
		for _, ledger := range []*memoryLedger{&pickRandom(h.world, h.trackers).ledger, &pickRandom(h.world, h.servers).ledger} {
			if ledger.GetNewest() != nil {
				_, err := ledger.Accept(other.Envelope)
				require.ErrorIs(h.t, err, record.ErrOtherFleet)
			}
		}
	})
}

func TestRandomDisastersLoseNoSuccessfulCommand(t *testing.T) {
	forkedCount := uint64(0)
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := startHistory(t, seed)
			h.mayFork = true
			h.offerOtherFleet()
			h.schedule(10*time.Second, h.injectDisaster)
			h.runFor(faultDuration)
			if h.stopFaults(); h.isForked() {
				forkedCount++
			}
			h.requireLosslessRecovery()
		})
	}
	t.Logf("%d of %d histories ended with a fork", forkedCount, *historyCount)
	require.GreaterOrEqual(t, forkedCount, *historyCount/10, "too few histories fork to test anything")
}
