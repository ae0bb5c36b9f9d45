package fleetstatus

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/record"
)

// The subjects of a Change, besides those of each channel.
const (
	subjectCaps  = "caps"
	subjectPause = "pause"
)

func getChannelSubject(name string) string { return "channel " + name }

func getRollbackSubject(channel string) string { return "rollback " + channel }

// Change names the newest record that changed one subject: the caps, the pause,
// the releases of a channel, or the release to which it was rolled back.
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

// ListChanges returns the last change of each subject in records, which are in
// ascending order. A change older than the records is omitted.
func ListChanges(records []*record.Record) []Change {
	var changes []Change
	var previous record.State
	for index, signed := range records {
		state := signed.State
		for _, subject := range listChangedSubjects(&previous, &state) {
			if index > 0 || isCausedByRecord(subject, &state) {
				changes = slices.DeleteFunc(changes, func(change Change) bool { return change.Subject == subject })
				changes = append(changes, Change{Subject: subject, Action: state.Action, Operator: state.Operator, CreatedAt: state.CreatedAt})
			}
		}
		previous = state
	}
	return changes
}

// isCausedByRecord decides for a record whose predecessor is not retained.
func isCausedByRecord(subject string, state *record.State) bool {
	switch subject {
	case subjectCaps:
		return state.Action == record.ActionLimit
	case subjectPause:
		return state.Action == record.ActionPause
	default:
		return subject == getChannelSubject(state.ActionChannel) || subject == getRollbackSubject(state.ActionChannel)
	}
}

func listChangedSubjects(previous, next *record.State) []string {
	var subjects []string
	previousCaps := previous.Limits
	if previousCaps.IsPaused = next.Limits.IsPaused; previousCaps != next.Limits {
		subjects = append(subjects, subjectCaps)
	}
	if previous.Limits.IsPaused != next.Limits.IsPaused {
		subjects = append(subjects, subjectPause)
	}
	if next.Action == record.ActionRollback {
		subjects = append(subjects, getRollbackSubject(next.ActionChannel))
	}
	isSameRelease := func(a, b *record.Release) bool { return a.Name == b.Name && a.Position == b.Position }
	for _, name := range next.ListChannelNames() {
		before, channel := NewChannel(previous, name), NewChannel(next, name)
		if !slices.EqualFunc(before.ListReleases(), channel.ListReleases(), isSameRelease) ||
			(before.Staged == nil) != (channel.Staged == nil) || !slices.Equal(before.Canaries, channel.Canaries) {
			subjects = append(subjects, getChannelSubject(channel.Name))
		}
	}
	return subjects
}

// FindChannelChange returns the last change of the releases of channel, or nil if it is not known.
func (s *Snapshot) FindChannelChange(channel string) *Change {
	return s.findChange(getChannelSubject(channel))
}

// FindRollback returns the last rollback of channel, or nil if it is not known.
func (s *Snapshot) FindRollback(channel string) *Change {
	return s.findChange(getRollbackSubject(channel))
}

func (s *Snapshot) findChange(subject string) *Change {
	if index := slices.IndexFunc(s.Changes, func(change Change) bool { return change.Subject == subject }); index >= 0 {
		return &s.Changes[index]
	}
	return nil
}
