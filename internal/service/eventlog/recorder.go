package eventlog

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	// recordTimeout is how long a follower waits for the leader's event of a command, and the leader for the record of an earlier command.
	recordTimeout = 3 * time.Second
	// recordInterval separates the checks of the ledger, which does not announce the ancestors that it adds.
	recordInterval = time.Second
)

// recorder is the state of runRecorder.
type recorder struct {
	*Service

	view consensus.ControllerView // the last that was taken from the queue
	// termPosition is that of the newest record in the first view of this leader.
	termPosition record.Position
	// pendingID is that of the first command without an event, since pendingSince.
	pendingID    string
	pendingSince time.Time
	// impliedIDs are those of the events that the previous view implied, or nil in the first view of a leader.
	impliedIDs map[string]bool
	// lossSince is the last time at which recordLoss had no checkpoint to examine.
	lossSince time.Time
}

// runRecorder derives events from the ledger and from the queued views until ctx is cancelled.
func (s *Service) runRecorder(ctx context.Context) {
	r, ticker := &recorder{Service: s}, time.NewTicker(recordInterval)
	defer ticker.Stop()
	for {
		changed := s.config.Ledger.WatchChanges()
		if len(s.views) == 0 { // A queued view may precede the newest command.
			r.recordCommands(ctx, s.config.Ledger.GetNewest())
			r.recordLoss(ctx)
		}
		select {
		case view := <-s.views:
			r.recordView(ctx, view)
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (r *recorder) isLeader() bool { return !r.view.LeaderSince.IsZero() }

// recordView records the commands and the rollout events of view, if this tracker was its leader.
func (r *recorder) recordView(ctx context.Context, view consensus.ControllerView) {
	isNewTerm := !view.LeaderSince.Equal(r.view.LeaderSince)
	if r.view = view; !r.isLeader() {
		return
	}
	if isNewTerm {
		r.impliedIDs, r.termPosition = nil, view.Newest.GetState().Position
		r.copyEntries(ctx)
	}
	if r.recordCommands(ctx, view.Newest); view.IsCurrent {
		r.recordLoss(ctx)
		r.log.recordEvents(r.listRolloutEvents)
	}
}

// listRolloutEvents omits the events of r.view that the log may lack only because they have expired.
func (r *recorder) listRolloutEvents(index *events.Index, expiredPosition record.Position) []*events.Event {
	previousIDs := r.impliedIDs
	r.impliedIDs = map[string]bool{}
	return slices.DeleteFunc(index.ListRolloutEvents(r.view.Log.State, r.view.Newest.GetState()), func(event *events.Event) bool {
		r.impliedIDs[event.ID] = true
		// No state implies a replacement whose result the index has had.
		mayHaveExpired := event.Position.Compare(expiredPosition) <= 0 && (previousIDs == nil || previousIDs[event.ID]) && event.Type != events.TypeRolloutSuperseded
		if mayHaveExpired && !index.HasEvent(event.ID) {
			index.UpdateRollout(event)
		}
		return mayHaveExpired
	})
}

// recordCommands records the commands up to newest, which may be nil. A leader returns once it has done so.
func (r *recorder) recordCommands(ctx context.Context, newest *record.Record) {
	for newest != nil {
		if r.pendingID != "" {
			r.copyEntries(ctx)
		}
		r.log.recordEvents(func(index *events.Index, expiredPosition record.Position) []*events.Event {
			return r.selectDueCommands(index.ListNewCommands(r.loadUnrecorded(index, expiredPosition, newest), expiredPosition), index)
		})
		if r.pendingID == "" || !r.isLeader() || !wakeup.Sleep(ctx, recordInterval/4) {
			return
		}
	}
}

// loadUnrecorded returns newest, after the excerpts of the earlier commands that index lacks. Each follows that of the command before it.
func (r *recorder) loadUnrecorded(index *events.Index, expiredPosition record.Position, newest *record.Record) []*record.Record {
	records, isSuccessorNew := []*record.Record{newest}, !newest.IsProvisional() && !index.HasCommand(newest.State.Position, newest.GetDigestPrefix())
	for _, entry := range slices.Backward(r.config.Ledger.ListEntries()) {
		if entry.IsProvisional || entry.Position.Compare(newest.State.Position) >= 0 {
			continue
		}
		isNew := entry.Position.Compare(expiredPosition) > 0 && !index.HasCommand(entry.Position, entry.GetDigestPrefix())
		if isNew || isSuccessorNew {
			records = append(records, entry.Load().BuildExcerpt(entry.ActionChannel))
		}
		isSuccessorNew = isNew
	}
	slices.Reverse(records)
	return records
}

// selectDueCommands returns nil while another tracker may yet supply the events of commands, or a record between them.
func (r *recorder) selectDueCommands(commands []*events.Event, index *events.Index) []*events.Event {
	if len(commands) == 0 {
		r.pendingID = ""
		return nil
	}
	if r.pendingID != commands[0].ID {
		r.pendingID, r.pendingSince = commands[0].ID, time.Now()
	}
	hasGap := slices.ContainsFunc(commands, func(command *events.Event) bool { return command.MissingCommand != "" })
	if (hasGap || !r.isLeader()) && time.Since(r.pendingSince) < recordTimeout {
		return nil
	}
	isRestored := r.isRestored(commands[0], index.IsEmpty())
	if isRestored && !r.isLeader() && !r.hasReachedMembers.Load() {
		return nil // A gap cannot be withdrawn, and a member that has not answered may have the events.
	}
	if r.pendingID = ""; isRestored {
		return index.AppendRolloutGap(commands)
	}
	return commands
}

// isRestored reports whether command, which no log has, was committed before this process started on an empty or restored disk.
// It reveals a loss of which no node has a checkpoint, such as one in a fleet of an earlier version.
func (r *recorder) isRestored(command *events.Event, isLogEmpty bool) bool {
	isOfThisTerm := r.isLeader() && command.Position.Compare(r.termPosition) > 0 // The operator's clock may be behind.
	return (isLogEmpty || r.config.IsRestored) && command.CreatedAt.Before(r.startedAt) && !isOfThisTerm
}
