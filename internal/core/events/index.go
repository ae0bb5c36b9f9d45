package events

import (
	"maps"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
)

// rolloutKey identifies a rollout.
type rolloutKey struct {
	channelName string
	position    record.Position
}

// rolloutSummary holds the events of one rollout on which later ones depend. Each may be nil.
type rolloutSummary struct {
	start, result *Event
	haltChange    *Event // the last TypeRolloutHalted or TypeRolloutResumed
}

// Index summarizes a set of events. It is not safe for concurrent use.
type Index struct {
	ids             map[string]bool
	commandSuffixes map[string]bool
	rollouts        map[rolloutKey]rolloutSummary
	newest          *Event
}

// NewIndex returns the Index of no event.
func NewIndex() *Index {
	return &Index{ids: map[string]bool{}, commandSuffixes: map[string]bool{}, rollouts: map[rolloutKey]rolloutSummary{}}
}

// HasEvent reports whether an event with the subject of id has been added.
func (x *Index) HasEvent(id string) bool { return x.ids[GetSubject(id)] }

// AddEvent does nothing if x has an event with the same subject.
func (x *Index) AddEvent(event *Event) (isNew bool) {
	if x.HasEvent(event.ID) {
		return false
	}
	if x.ids[GetSubject(event.ID)] = true; x.newest == nil || CompareEvents(event, x.newest) > 0 {
		x.newest = event
	}
	if event.Type == TypeCommand {
		_, suffix, _ := strings.Cut(event.ID, "-")
		x.commandSuffixes[suffix] = true
	}
	x.UpdateRollout(event)
	return true
}

// ClearEvents removes every event from x, but keeps the summary of each rollout whose result is yet to be derived.
func (x *Index) ClearEvents() {
	rollouts := x.rollouts
	maps.DeleteFunc(rollouts, func(_ rolloutKey, summary rolloutSummary) bool { return summary.result != nil })
	*x = *NewIndex()
	x.rollouts = rollouts
}

// UpdateRollout lets the later events of a rollout depend on event, which may have expired. It does not add event.
func (x *Index) UpdateRollout(event *Event) {
	key := rolloutKey{event.Channel, event.Position}
	summary := x.rollouts[key]
	switch event.Type {
	case TypeRolloutStarted:
		summary.start = event
	case TypeRolloutSucceeded, TypeRolloutRolledBack, TypeRolloutSuperseded:
		summary.result = event
	case TypeRolloutHalted, TypeRolloutResumed:
		if summary.haltChange == nil || event.ControllerVersion > summary.haltChange.ControllerVersion {
			summary.haltChange = event
		}
	}
	if summary != (rolloutSummary{}) {
		x.rollouts[key] = summary
	}
}

// LinkEvent sets the RecordedAt and the PreviousID with which event follows every event of x.
func (x *Index) LinkEvent(event *Event, now time.Time) {
	if event.RecordedAt = now.UTC().Truncate(time.Microsecond); x.newest == nil {
		return
	}
	if event.PreviousID = x.newest.ID; !event.RecordedAt.After(x.newest.RecordedAt) {
		event.RecordedAt = x.newest.RecordedAt.Add(time.Microsecond)
	}
}

// gapIDPrefix precedes the ID of an event in that of the result of FindGap.
const gapIDPrefix = "gap-"

// FindGap returns the TypeGap that precedes event if x lacks one of its predecessors, or else nil.
func (x *Index) FindGap(event *Event) *Event {
	gap := &Event{ID: gapIDPrefix + event.ID, Type: TypeGap, RecordedAt: event.RecordedAt}
	switch {
	case event.PreviousID != "" && !x.HasEvent(event.PreviousID):
		gap.Detail = "the events up to " + event.PreviousID + " have expired, or are lost"
	case event.MissingCommand != "" && !x.commandSuffixes[event.MissingCommand]:
		gap.Detail = "commands before record " + event.Position.String() + " are missing"
	default:
		return nil
	}
	return gap
}

// MergeEvents adds batch to x. It returns the new events in order, each after its gap if it has one.
func (x *Index) MergeEvents(batch []*Event) (merged []*Event) {
	pending := map[string]*Event{}
	batch = slices.SortedFunc(slices.Values(batch), CompareEvents)
	for _, event := range slices.Backward(batch) {
		pending[event.ID] = event
	}
	for _, last := range batch {
		// Two trackers may have recorded a predecessor at different times, so RecordedAt alone could sort it too late.
		var chain []*Event
		for event := pending[last.ID]; event != nil && !x.HasEvent(event.ID); event = pending[event.PreviousID] {
			chain = append(chain, event)
			delete(pending, event.ID)
		}
		for _, event := range slices.Backward(chain) {
			if gap := x.FindGap(event); gap != nil {
				merged = append(merged, gap)
			}
			x.AddEvent(event)
			merged = append(merged, event)
		}
	}
	return merged
}
