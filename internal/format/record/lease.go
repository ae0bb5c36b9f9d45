package record

import (
	"os"
	"slices"
	"sync"
	"time"
)

// LeaseDuration is how long a publication is live after a node has learned of its last renewal.
// Each node measures it with its own clock, so the clocks of a fleet need not agree.
const LeaseDuration = 45 * time.Second

// leaseTable times the publications of a Ledger's newest record. Its zero value is empty.
type leaseTable struct {
	mutex sync.Mutex
	// deadlines is keyed by Publication.RenewedPosition.
	deadlines map[Position]time.Time
	timer     *time.Timer // for the next lapse
}

// GetLiveState returns the newest state without the publications whose leases have lapsed.
func (l *Ledger) GetLiveState() State {
	state := l.GetNewest().GetState()
	return state.OmitPublications(l.leases.listLapsed(state))
}

// ListLapsedPublications returns the positions of the newest record's publications whose leases have lapsed.
func (l *Ledger) ListLapsedPublications() []Position {
	return l.leases.listLapsed(l.GetNewest().GetState())
}

func (t *leaseTable) listLapsed(state State) (positions []Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, name := range state.ListChannelNames() {
		for _, publication := range state.Channels[name].Publications {
			if deadline, isTimed := t.deadlines[publication.RenewedPosition]; publication.IsInterrupted || isTimed && time.Until(deadline) <= 0 {
				positions = append(positions, publication.Position)
			}
		}
	}
	return positions
}

// updateLeases starts the lease of each renewal that is new in the newest record, and
// arranges that WatchChanges reports the next lapse.
func (l *Ledger) updateLeases() {
	table := &l.leases
	table.mutex.Lock()
	defer table.mutex.Unlock()
	deadlines := map[Position]time.Time{}
	var delays []time.Duration
	for _, channel := range l.GetNewest().GetState().Channels {
		for _, publication := range channel.Publications {
			deadline, isTimed := table.deadlines[publication.RenewedPosition]
			if !isTimed {
				deadline = time.Now().Add(LeaseDuration)
			}
			if deadlines[publication.RenewedPosition] = deadline; time.Until(deadline) > 0 {
				delays = append(delays, time.Until(deadline))
			}
		}
	}
	if table.deadlines = deadlines; table.timer != nil {
		table.timer.Stop()
	}
	if len(delays) > 0 {
		table.timer = time.AfterFunc(slices.Min(delays), func() {
			l.acceptMutex.Lock()
			defer l.acceptMutex.Unlock()
			next := *l.snapshot.Load()
			next.changed = make(chan struct{})
			l.updateLeases()
			close(l.snapshot.Swap(&next).changed)
		})
	}
}

// restoreLeases times each renewal from the modification time of the first stored record that
// has it, so that a restart revives no lapsed publication.
func (l *Ledger) restoreLeases() {
	history, deadlines := l.ListEntries(), map[Position]time.Time{}
	for _, channel := range l.GetNewest().GetState().Channels {
		for _, publication := range channel.Publications {
			index, _ := searchEntries(history, publication.RenewedPosition)
			if info, err := os.Stat(l.buildPath(history[index].Position)); err == nil {
				deadlines[publication.RenewedPosition] = time.Now().Add(LeaseDuration - max(time.Since(info.ModTime()), 0))
			}
		}
	}
	l.leases.deadlines = deadlines
	l.updateLeases()
}
