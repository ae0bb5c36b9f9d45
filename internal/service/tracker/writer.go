package tracker

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// writeMessages sends what the node lacks, each time that the session is woken.
func (t *Tracker) writeMessages(ctx context.Context, current *session, conn *transport.Conn) error {
	for {
		message, err := t.takeMessage(current)
		if err == nil && proto.Size(message) > 0 {
			err = conn.WriteMessage(message)
		}
		if err != nil {
			return err
		}
		if !current.wake.Wait(ctx) {
			return ctx.Err()
		}
	}
}

// takeMessage returns what the node lacks, and marks it as sent.
func (t *Tracker) takeMessage(current *session) (*trackerpb.TrackerMessage, error) {
	t.lockForSession(current)
	defer t.mutex.Unlock()
	message := current.outbox
	current.outbox = &trackerpb.TrackerMessage{}
	if t.needsRecord(current) {
		newest := t.ledger.GetNewest()
		if err := t.addRecord(message, current, newest); err != nil {
			return nil, err
		}
		current.sentRecord, current.position = newest, newest.State.Position
	}
	t.updateBatch(time.Now(), t.ledger.GetNewest()) // after the record is selected, since the ledger may change meanwhile
	if err := t.addMembership(current, message); err != nil {
		return nil, err
	}
	message.Assignments = t.takeAssignments(current)
	settings := t.selectSettings(current)
	if settings != current.settings && !proto.Equal(settings, current.settings) {
		message.Settings = settings
	}
	current.settings = settings
	return message, nil
}

// needsRecord is also true for a node with another history, so that it reports the conflict,
// and for one whose provisional records have a higher position than a later command.
func (t *Tracker) needsRecord(current *session) bool {
	newest := t.ledger.GetNewest()
	if newest == current.sentRecord {
		return false
	}
	order := newest.State.Position.Compare(current.position)
	return order > 0 || t.classifyRecord(current).isConflict() || order < 0 && t.classifyRecord(current) == relationIncluded
}

// isOwner reports whether the name of the session stands for it.
func (s *session) isOwner() bool { return s.node != nil && s == s.node.owner }

// selectSettings withholds is_caught_up from a node that cannot be sent the membership yet, or whose session is not confirmed.
func (t *Tracker) selectSettings(current *session) *trackerpb.Settings {
	if current.isOwner() && current.base != nil && t.batch.confirmation.coversSession(current, t.ledger.GetNewest() != nil) {
		return t.settings
	}
	if current.node == nil || current.isOwner() || !current.node.isDuplicate(current, time.Now()) {
		return t.unconfirmedSettings
	}
	settings := proto.CloneOf(t.unconfirmedSettings)
	settings.NameOwnerAddress = current.node.owner.member.Address
	return settings
}
