package events

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// recordTestCommands records commands whose IDs are their sequence numbers.
func recordTestCommands(log *Log, firstSequence, count int) {
	for sequence := firstSequence; sequence < firstSequence+count; sequence++ {
		log.recordEvents([]*Event{{ID: strconv.Itoa(sequence), Type: TypeCommand, Position: record.Position{Sequence: uint64(sequence)}}}, time.Unix(1e9, 0))
	}
}

// readAllEvents returns what a client prints, gaps included.
func readAllEvents(log *Log) []*Event {
	listed, _, _ := log.ListEvents(0, math.MaxInt)
	return NewIndex().MergeEvents(listed)
}

func copyLog(t *testing.T, log *Log) *Log {
	t.Helper()
	decoded, err := DecodeLog(log.Encode())
	require.NoError(t, err)
	decoded.maxSizeBytes = log.maxSizeBytes
	return decoded
}

func TestSnapshotKeepsEventsAndDeliveries(t *testing.T) {
	log := NewLog(record.Position{})
	recordTestCommands(log, 0, 10*record.MaxHistoryCount)
	log.MarkDelivered("7")
	log.MarkDelivered("3")
	decoded := copyLog(t, log)
	require.Equal(t, readAllEvents(log), readAllEvents(decoded))
	for postedID, expected := range map[string]string{"": "8", "2": "8", "9": "10"} {
		_, undelivered := decoded.FindUndelivered(postedID)
		require.Equal(t, expected, undelivered.ID)
	}
}

func TestExpiredEventsAreAGapAndKeepTheIndexes(t *testing.T) {
	log := NewLog(record.Position{})
	log.maxSizeBytes = 4096
	recordTestCommands(log, 0, 50)
	log = copyLog(t, log)
	require.LessOrEqual(t, log.sizeBytes, log.maxSizeBytes)
	gap, _ := log.FindUndelivered("")
	require.Equal(t, readAllEvents(log)[0], gap)
	listed, nextIndex, hasMore := log.ListEvents(49, 1)
	require.Equal(t, []any{"49", 50, false}, []any{listed[0].ID, nextIndex, hasMore})
}

func TestRolloutWhoseStartHasExpiredHasAResultAndNoSecondStart(t *testing.T) {
	log, previous := NewLog(record.Position{}), RolloutState{}
	log.maxSizeBytes = 4096
	recordActive := func(name string, sequence uint64) {
		position := record.Position{Sequence: sequence}
		next := RolloutState{
			Signed: record.State{Position: position, Channels: map[string]record.Channel{"llm": {Active: &record.Release{Name: name, Position: position}}}},
			Controller: rollout.State{
				Version: sequence, RecordPosition: position, Channels: map[string]rollout.Channel{"llm": {Rollouts: []*rollout.Rollout{{Position: position, ReleaseName: name}}}},
			},
		}
		log.RecordRollouts(previous, next, time.Unix(1e9, 0))
		previous = next
	}
	recordActive("v1", 1)
	recordTestCommands(log, 2, 50)
	log = copyLog(t, log)
	recordActive("v1", 1)
	recordActive("v2", 100)
	var actual []string
	for _, event := range readAllEvents(log) {
		if event.Release != "" {
			actual = append(actual, string(event.Type)+" "+event.Release)
		}
	}
	require.Equal(t, []string{"rollout_superseded v1", "rollout_started v2"}, actual)
}

func FuzzDecodeLog(f *testing.F) {
	f.Add([]byte(`{"expired_count":1,"delivered_count":9,"expired_summaries":[null]}` + "\n" + `{"id":"1"}`))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if log, err := DecodeLog(encoded); err == nil {
			log.FindUndelivered("1")
			readAllEvents(log)
		}
	})
}

func TestEventOfARolloutThatPrecedesARecoveryHasANewID(t *testing.T) {
	position := record.Position{Generation: 1, Sequence: 1}
	newState := func(result rollout.Result) RolloutState {
		return RolloutState{
			Signed:     record.State{Channels: map[string]record.Channel{"a": {Active: &record.Release{Name: "v1", Position: position}}}},
			Controller: rollout.State{Channels: map[string]rollout.Channel{"a": {Rollouts: []*rollout.Rollout{{Position: position, Result: result}}}}},
		}
	}
	running, succeeded, lost := newState(rollout.ResultNone), newState(rollout.ResultSucceeded), NewLog(record.Position{})
	lost.RecordRollouts(RolloutState{}, running, time.Now())
	backup, emptied := copyLog(t, lost), NewLog(record.Position{})
	lost.RecordRollouts(running, succeeded, time.Now())
	for epoch := range uint64(2) {
		for _, recovered := range []*Log{backup, emptied} {
			recovered.MarkRecovery(record.Position{Generation: 1, Epoch: 1 + epoch, Sequence: 1})
			recovered.RecordRollouts(running, succeeded, time.Now())
		}
	}
	require.Empty(t, readAllEvents(emptied))
	expected, actual := readAllEvents(lost), readAllEvents(backup)
	require.Equal(t, []string{expected[0].ID, expected[1].ID + "_1.1.1"}, []string{actual[0].ID, actual[1].ID})
	require.Len(t, actual, 2)
}
