package eventlog

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
)

// A checkpoint is the RecordedAt, in Unix microseconds, of a rollout's event that a majority of the members has saved,
// or has failed to save.
// Nodes store the highest that they receive, and report it to every tracker. Each working group shares a member with
// that majority, so its logs lack the event only after a loss of data. An event that is derived again has another
// RecordedAt, and does not hide the loss. Commands have no checkpoint, since the ledger restores them.

// GetCheckpoint returns the checkpoint to send to the nodes, or 0.
func (s *Service) GetCheckpoint() int64 { return s.checkpoint.Load() }

// ObserveCheckpoint takes the checkpoint that a node of this fleet has reported, or 0. It never waits for I/O.
func (s *Service) ObserveCheckpoint(checkpoint int64) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	if s.log.lacksCheckpoint(checkpoint) {
		s.log.missingCheckpoint = max(s.log.missingCheckpoint, checkpoint)
	}
}

// updateCheckpoint takes Page.SavedCheckpoint of each member, which is 0 for one that has not answered.
func (s *Service) updateCheckpoint(savedCheckpoints []int64) {
	counts := map[int64]int{}
	for _, saved := range savedCheckpoints {
		if counts[saved]++; 2*counts[saved] > len(savedCheckpoints) && saved > s.checkpoint.Load() {
			s.checkpoint.Store(saved)
			s.config.OnCheckpoint()
		}
	}
}

// indexCheckpoint must also be called for an event that the log has with another RecordedAt. It requires l.mutex.
func (l *Log) indexCheckpoint(event *events.Event) {
	switch {
	case event.Type == events.TypeGap:
		l.gapCheckpoint = max(l.gapCheckpoint, event.RecordedAt.UnixMicro())
	case event.Type != events.TypeCommand:
		l.checkpoints[event.RecordedAt.UnixMicro()] = true
	}
}

// lacksCheckpoint reports whether the event of checkpoint is missing, and no gap marks that. It requires l.mutex.
func (l *Log) lacksCheckpoint(checkpoint int64) bool {
	if l.checkpoints[checkpoint] || checkpoint <= l.gapCheckpoint {
		return false
	}
	oldest := l.index.GetOldest() // If it has a predecessor, the log starts with the gap of the expired events.
	return oldest == nil || oldest.PreviousID == "" || checkpoint > oldest.RecordedAt.UnixMicro()
}

// findMissingCheckpoint returns a checkpoint from a node for which lacksCheckpoint holds, or 0.
func (l *Log) findMissingCheckpoint() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.lacksCheckpoint(l.missingCheckpoint) {
		l.missingCheckpoint = 0
	}
	return l.missingCheckpoint
}

// recordLoss records a gap if a node has reported a checkpoint that a majority with the leader lacks. A follower leaves that to the leader for recordTimeout.
func (r *recorder) recordLoss(ctx context.Context) {
	checkpoint := r.log.findMissingCheckpoint()
	if checkpoint == 0 || !r.view.IsCurrent {
		r.lossSince = time.Now()
		return
	}
	if !r.isLeader() && time.Since(r.lossSince) < recordTimeout || !r.copyEntries(ctx) {
		return
	}
	r.log.recordEvents(func(*events.Index, record.Position) []*events.Event {
		if r.log.missingCheckpoint != checkpoint || !r.log.lacksCheckpoint(checkpoint) {
			return nil
		}
		r.log.missingCheckpoint = 0
		return []*events.Event{{
			ID: fmt.Sprintf("gap-%d", checkpoint), Type: events.TypeGap,
			Detail: "the trackers have lost events of rollouts, or lack those of a merged fleet, up to " + time.UnixMicro(checkpoint).UTC().Format(time.RFC3339),
		}}
	})
}
