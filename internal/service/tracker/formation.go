package tracker

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

// runFormationProbes probes the other trackers that the nodes list, until ctx is
// cancelled or the first command has formed the group, whose members poll each other.
func (t *Tracker) runFormationProbes(ctx context.Context) {
	for wakeup.Sleep(ctx, observationInterval) && !t.ledger.GetNewest().HasGroup() {
		t.mutex.Lock()
		own, addresses := t.listTrackerAddresses()
		t.mutex.Unlock()
		addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(own, address) })
		warnings := make([]fleetstatus.Warning, min(len(addresses), record.MaxTrackerCount))
		var probes sync.WaitGroup
		for index, address := range addresses[:len(warnings)] {
			probes.Go(func() {
				if _, err := t.group.ProbeAddress(ctx, &trackerpb.ProbeRequest{Address: address}); err != nil {
					warnings[index] = fleetstatus.Warning{
						Kind: fleetstatus.WarningTracker,
						Text: fmt.Sprintf("%s is unreachable; the first command needs a majority of the trackers that the nodes list", address),
					}
				}
			})
		}
		probes.Wait()
		t.mutex.Lock()
		t.observation.formationWarnings = slices.DeleteFunc(warnings, func(warning fleetstatus.Warning) bool { return warning.Text == "" })
		t.mutex.Unlock()
	}
}

// listFormationWarnings must not be called with t.mutex held.
func (t *Tracker) listFormationWarnings() []fleetstatus.Warning {
	if t.ledger.GetNewest().HasGroup() {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.observation.formationWarnings
}

// listPinnedFleetNames returns the --fleet flags of the tracker and of its admitted nodes. It requires t.mutex.
func (t *Tracker) listPinnedFleetNames() []string {
	names := []string{t.ledger.GetPinnedFleetName()}
	for _, open := range t.listSessions() {
		if open.node != nil {
			names = append(names, open.hello.GetPinnedFleetName())
		}
	}
	return slices.DeleteFunc(record.MergeNames(names), func(name string) bool { return record.ValidateFleetName(name) != nil })
}

// checkAuthorization returns an error unless the signer of child may continue parent with it, or form a fleet if parent is nil.
func (t *Tracker) checkAuthorization(parent, child *record.Record) error {
	if err := checkNewGroup(parent, child); err != nil {
		return err
	}
	if parent == nil {
		return cmp.Or(record.CheckFormationSigner(child.Signer), t.ledger.CheckPinnedFleet(child))
	}
	return cmp.Or(parent.CheckChildSigner(child.Signer), parent.CheckPublisherChild(child), parent.CheckRecoveryApproval(t.credentials, child), t.ledger.CheckPinnedFleet(child))
}
