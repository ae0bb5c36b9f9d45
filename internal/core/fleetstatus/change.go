package fleetstatus

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"rackswarm/internal/format/record"
)

// The subjects of a Change, besides those of the rollouts.
const (
	subjectCaps  = "caps"
	subjectPause = "pause"
)

func getCapSubject(kind LinkKind) string { return "cap " + string(kind) }

func getRolloutSubject(channel string, release *record.Release) string {
	return "rollout " + channel + " " + GetRolloutID(release)
}

// Change names the newest record that changed one subject: the caps, one cap, the pause or a rollout.
type Change struct {
	Subject   string        `json:"-"`
	Action    record.Action `json:"action"`
	Operator  string        `json:"operator"`   // as stated by the command
	CreatedAt time.Time     `json:"created_at"` // by the operator's clock
}

// Describe returns " by OPERATOR at TIME", or "" if c is nil.
func (c *Change) Describe() string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf(" by %s at %s", c.Operator, FormatTime(c.CreatedAt))
}

// subjectState is the value of a subject in one record.
type subjectState struct {
	value string
	// isActedOn is set if the record's action is one that sets the subject to such a value.
	isActedOn bool
}

// describeSubjects returns the subjects of the whole fleet, and those of channelNames.
func describeSubjects(state *record.State, channelNames []string) map[string]subjectState {
	caps := state.Limits
	caps.IsPaused = false
	subjects := map[string]subjectState{
		subjectCaps:  {fmt.Sprint(caps), state.Action == record.ActionLimit},
		subjectPause: {strconv.FormatBool(state.Limits.IsPaused), state.Action == record.ActionPause || state.Action == record.ActionResume},
	}
	for _, kind := range cappedLinkKinds {
		// A record does not say which of the caps its command has set, so only its parent shows that.
		if rate := newLimits(caps).GetCap(kind); rate > 0 {
			subjects[getCapSubject(kind)] = subjectState{strconv.FormatInt(rate, 10), state.Action == record.ActionLimit && state.Position.Sequence == 1}
		}
	}
	for _, name := range channelNames {
		channel := state.GetChannel(name)
		for _, release := range slices.Backward(channel.ListReleases()) { // a committed release hides its repeated upload
			if FindRolledBackRelease(channel, release) != nil {
				continue // No command has started it.
			}
			value := fmt.Sprint(GetRole(channel, release), release.Position)
			if release == channel.Staged {
				value += describeSelectors(channel.Canaries)
			}
			subjects[getRolloutSubject(name, release)] = subjectState{value, release == findActionRelease(state)}
		}
	}
	return subjects
}

// ChangeLog derives changes from records, which are in ascending order, and may have gaps. The zero value precedes a fleet's first record.
type ChangeLog struct {
	// Changes has the last change of each subject of the last record, oldest first. It omits one that a missing record may have made.
	Changes []Change

	last *record.Record
}

// AddRecord updates Changes in place.
func (l *ChangeLog) AddRecord(signed *record.Record) {
	state, previousState, channelNames := &signed.State, l.last.GetState(), signed.ListChangedChannels(l.last)
	subjects, previous := describeSubjects(state, channelNames), describeSubjects(&previousState, channelNames)
	l.Changes = slices.DeleteFunc(l.Changes, func(change Change) bool { return subjects[change.Subject].value != previous[change.Subject].value })
	for _, name := range slices.Sorted(maps.Keys(subjects)) {
		isCause := subjects[name].isActedOn || state.Position.IsSuccessorOf(previousState.Position) && state.Position.Sequence > 1
		if subjects[name].value != previous[name].value && isCause {
			l.Changes = append(l.Changes, Change{Subject: name, Action: state.Action, Operator: state.Operator, CreatedAt: state.CreatedAt})
		}
	}
	l.last = signed
}

// ListChanges returns the ChangeLog.Changes of records.
func ListChanges(records []*record.Record) []Change {
	var log ChangeLog
	for _, signed := range records {
		log.AddRecord(signed)
	}
	return log.Changes
}

// findChannelChange returns the last change of a rollout of channel, or nil if it is not known.
func (s *Snapshot) findChannelChange(channel string) *Change {
	for index, change := range slices.Backward(s.Changes) {
		isSubject := func(release *record.Release) bool { return change.Subject == getRolloutSubject(channel, release) }
		if slices.ContainsFunc(s.State.GetChannel(channel).ListReleases(), isSubject) {
			return &s.Changes[index]
		}
	}
	return nil
}

func (s *Snapshot) findChange(subject string) *Change {
	if index := slices.IndexFunc(s.Changes, func(change Change) bool { return change.Subject == subject }); index >= 0 {
		return &s.Changes[index]
	}
	return nil
}
