package eventlog

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/test/knownissue"
)

func TestMemberThatIsCutOffIsNoSender(t *testing.T) {
	t.Parallel()
	r := newSoleRecorder(t)
	r.dialer = transport.NewDialer(credentialstest.NewFleet(t).Node, transport.Options{})
	defer r.dialer.Close()
	r.copyEntries(t.Context())
	require.True(t, r.isSender.Load())

	r.config.ListMembers = func() []consensus.Member {
		return []consensus.Member{{IsSelf: true}, {Address: "127.0.0.1:0", Role: consensus.RoleLeader}, {Address: "127.0.0.2:0"}}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // fails each call
	r.copyEntries(ctx)
	require.False(t, r.isSender.Load())
}

func TestCommandThatWasDerivedBehindAPartitionFollowsEarlierRolloutEvents(t *testing.T) {
	t.Parallel()
	log := openTestLog(t, t.TempDir(), maxLogSize)
	first, second := record.Position{Generation: 1, Sequence: 1}, record.Position{Generation: 1, Sequence: 2}
	log.mergeEntries(
		entry{Event: &events.Event{ID: "first", Type: events.TypeCommand, RecordedAt: time.Unix(1, 0), Position: first}},
		entry{Event: &events.Event{ID: "second", PreviousID: "first", Type: events.TypeCommand, RecordedAt: time.Unix(3, 0), Position: second}},
		// The partition has ended.
		entry{Event: &events.Event{ID: "rollout", PreviousID: "first", Type: events.TypeRolloutSucceeded, RecordedAt: time.Unix(2, 0), Position: first}})
	var deliveredIDs []string
	for _, event := log.findUndelivered(); event != nil; _, event = log.findUndelivered() {
		deliveredIDs = append(deliveredIDs, event.ID)
		log.mergeEntries(entry{DeliveredID: event.ID})
	}
	require.Len(t, deliveredIDs, 3)
	knownissue.ExpectFailure(t, "the webhook receives a command before an earlier rollout event", slices.Index(deliveredIDs, "second") < slices.Index(deliveredIDs, "rollout"))
}
