package events

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// maxLogSize limits the encoded events of a Log, in bytes. Beyond it, the oldest expire until three quarters remain.
const maxLogSize = 32 << 20

// Log is the audit log. Its events are a function of the committed records and controller
// states, so every member of the group has the same. It is not safe for concurrent use.
type Log struct {
	header       logHeader
	events       []*Event
	lines        [][]byte // the encoding of each of events
	sizeBytes    int      // of lines
	maxSizeBytes int
	index        *Index
}

// logHeader is the first line of an encoded Log.
type logHeader struct {
	// ExpiredCount events precede the retained ones, and the webhook has accepted the first DeliveredCount of all.
	ExpiredCount    int             `json:"expired_count"`
	DeliveredCount  int             `json:"delivered_count"`
	ExpiredPosition record.Position `json:"expired_position"`
	// RecoveryPosition is that of the last recovery. The events of earlier rollouts may have been lost.
	RecoveryPosition record.Position `json:"recovery_position,omitzero"`
	// ExpiredSummaries are the expired events on which the later ones of unfinished rollouts depend.
	ExpiredSummaries []*Event `json:"expired_summaries"`
}

// NewLog returns a log whose events up to expiredPosition have expired.
func NewLog(expiredPosition record.Position) *Log {
	return &Log{header: logHeader{ExpiredPosition: expiredPosition}, maxSizeBytes: maxLogSize, index: NewIndex()}
}

// DecodeLog is the inverse of Log.Encode. An empty input gives an empty log.
func DecodeLog(encoded []byte) (*Log, error) {
	log, isHeader := NewLog(record.Position{}), true
	for line := range bytes.Lines(encoded) {
		event := &Event{}
		var target any = event
		if isHeader {
			target = &log.header
		}
		if err := json.Unmarshal(line, target); err != nil {
			return nil, fmt.Errorf("decode events: %w", err)
		}
		if isHeader {
			isHeader = false
			log.header.ExpiredSummaries = slices.DeleteFunc(log.header.ExpiredSummaries, func(summary *Event) bool { return summary == nil })
			for _, summary := range log.header.ExpiredSummaries {
				log.index.UpdateRollout(summary)
			}
		} else {
			log.AddEvent(event)
		}
	}
	return log, nil
}

// Encode returns one line of JSON for the header, and one for each event.
func (l *Log) Encode() []byte {
	return slices.Concat(append([][]byte{encodeLine(l.header)}, l.lines...)...)
}

func encodeLine[T logHeader | *Event](value T) []byte {
	encoded, err := json.Marshal(value)
	if err != nil { // only for a time beyond the year 9999
		return []byte("{}\n")
	}
	return append(encoded, '\n')
}

// AddEvent appends an event that has its RecordedAt and PreviousID, unless the log has its ID.
func (l *Log) AddEvent(event *Event) {
	if l.index.AddEvent(event) {
		line := encodeLine(event)
		l.events, l.lines, l.sizeBytes = append(l.events, event), append(l.lines, line), l.sizeBytes+len(line)
	}
}

func (l *Log) recordEvents(added []*Event, now time.Time) {
	for _, event := range added {
		if !l.index.HasEvent(event.ID) {
			l.index.LinkEvent(event, now)
			l.AddEvent(event)
		}
	}
	if l.sizeBytes > l.maxSizeBytes {
		l.expireEvents()
	}
}

// RecordCommand records signed, unless it is provisional. parent is nil if it is not known.
func (l *Log) RecordCommand(signed, parent *record.Record, now time.Time) {
	if !signed.IsProvisional() {
		l.recordEvents([]*Event{l.index.newCommandEvent(signed, parent)}, now)
	}
}

// RestoreCommands records the commands of history that the log lacks, and a gap for the events of their rollouts. history is in ascending order.
func (l *Log) RestoreCommands(history []*record.Record, now time.Time) {
	if commands := l.index.ListNewCommands(history, l.header.ExpiredPosition); len(commands) > 0 {
		l.recordEvents(l.index.AppendRolloutGap(commands), now)
	}
}

// MarkRecovery precedes the RecordCommand of the recovery at position.
func (l *Log) MarkRecovery(position record.Position) { l.header.RecoveryPosition = position }

// RolloutState is the state that implies the events of rollouts.
type RolloutState struct {
	Controller rollout.State
	Signed     record.State
}

// RecordRollouts records the events that next implies. It omits those that previous has implied too, and that may have expired.
//
// A reader may have seen a lost event of a rollout that precedes a recovery, at another index. So such an event gets a
// new ID, and the rollout's progress is recorded only if the log has its start, or a halt which shows that it is unfinished.
func (l *Log) RecordRollouts(previous, next RolloutState, now time.Time) {
	for _, event := range l.listNewRolloutEvents(previous, next) {
		if recovery := l.header.RecoveryPosition; event.Position.Compare(recovery) < 0 {
			summary := l.index.rollouts[rolloutKey{event.Channel, event.Position}]
			isProgress := event.Type != TypeServerFailed && event.Type != TypeRolloutHalted
			if isProgress && summary.start == nil && (summary.haltChange == nil || event.Type == TypeRolloutStarted) {
				continue
			}
			event.ID += recoverySeparator + recovery.String()
		}
		l.recordEvents([]*Event{event}, now)
	}
}

func (l *Log) listNewRolloutEvents(previous, next RolloutState) []*Event {
	var previousIDs map[string]bool
	return slices.DeleteFunc(l.index.ListRolloutEvents(next.Controller, next.Signed), func(event *Event) bool {
		// No state implies a replacement whose result the index has had.
		if l.index.HasEvent(event.ID) || event.Position.Compare(l.header.ExpiredPosition) > 0 || event.Type == TypeRolloutSuperseded {
			return false
		}
		if previousIDs == nil {
			previousIDs = map[string]bool{}
			for _, implied := range l.index.ListRolloutEvents(previous.Controller, previous.Signed) {
				previousIDs[implied.ID] = true
			}
		}
		return previousIDs[event.ID]
	})
}

func (l *Log) expireEvents() {
	expiredCount := 0
	for ; l.sizeBytes > l.maxSizeBytes*3/4; expiredCount++ {
		l.sizeBytes -= len(l.lines[expiredCount])
		l.header.ExpiredPosition = slices.MaxFunc([]record.Position{l.header.ExpiredPosition, l.events[expiredCount].Position}, record.Position.Compare)
	}
	l.header.ExpiredCount += expiredCount
	l.events, l.lines = slices.Clone(l.events[expiredCount:]), slices.Clone(l.lines[expiredCount:])
	l.index.ClearEvents()
	for _, retained := range l.events {
		l.index.AddEvent(retained)
	}
	l.header.ExpiredSummaries = nil
	for _, summary := range l.index.rollouts {
		for _, event := range []*Event{summary.start, summary.haltChange} {
			if event != nil && !l.index.HasEvent(event.ID) {
				l.header.ExpiredSummaries = append(l.header.ExpiredSummaries, event)
			}
		}
	}
	slices.SortFunc(l.header.ExpiredSummaries, CompareEvents)
}

// ListEvents returns the retained events from index on, until they exceed targetSizeBytes, and the index after them.
func (l *Log) ListEvents(index, targetSizeBytes int) (listed []*Event, nextIndex int, hasMore bool) {
	start := min(max(index-l.header.ExpiredCount, 0), len(l.events))
	end := start
	for sizeBytes := 0; end < len(l.events) && sizeBytes < targetSizeBytes; end++ {
		sizeBytes += len(l.lines[end])
	}
	return l.events[start:end:end], l.header.ExpiredCount + end, end < len(l.events)
}

// MarkDelivered notes that the webhook has accepted the events up to the one with id.
func (l *Log) MarkDelivered(id string) {
	l.header.DeliveredCount = l.header.ExpiredCount + l.skipDelivered(id)
}

// skipDelivered returns the index in l.events of the first event that follows the delivered ones, and the one with id.
func (l *Log) skipDelivered(id string) int {
	start := min(max(l.header.DeliveredCount-l.header.ExpiredCount, 0), len(l.events))
	return start + 1 + slices.IndexFunc(l.events[start:], func(event *Event) bool { return event.ID == id })
}

// FindUndelivered returns the first event that follows the delivered ones and the one with postedID, and the gap before it. Either may be nil.
func (l *Log) FindUndelivered(postedID string) (gap, event *Event) {
	if index := l.skipDelivered(postedID); index < len(l.events) {
		return l.index.FindGap(l.events[index]), l.events[index]
	}
	return nil, nil
}

// IsDelivered reports whether MarkDelivered would change nothing.
func (l *Log) IsDelivered(id string) bool { return l.skipDelivered(id) == l.skipDelivered("") }
