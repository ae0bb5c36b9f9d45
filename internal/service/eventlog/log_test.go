package eventlog

import (
	"bytes"
	"log/slog"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
	"rackswarm/internal/format/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func openTestLog(tb testing.TB, directory string, maxSizeBytes int) *Log {
	tb.Helper()
	log, err := openLog(directory, maxSizeBytes, slog.New(slog.DiscardHandler))
	require.NoError(tb, err)
	return log
}

// recordTestCommand records a command whose ID is its sequence number.
func recordTestCommand(log *Log, sequence int) {
	log.recordEvents(func(*events.Index, record.Position) []*events.Event {
		return []*events.Event{{ID: strconv.Itoa(sequence), Type: events.TypeCommand, Position: record.Position{Sequence: uint64(sequence)}}}
	})
}

// readAllEvents returns what a client prints, gaps included.
func readAllEvents(log *Log) []*events.Event {
	var fetched []*events.Event
	for page := (Page{HasMore: true}); page.HasMore; {
		page = log.readPage(page.Next)
		fetched = append(fetched, page.ListEvents()...)
	}
	return events.NewIndex().MergeEvents(fetched)
}

func listIDs(log *Log) (ids []string) {
	for _, event := range readAllEvents(log) {
		ids = append(ids, event.ID)
	}
	return ids
}

func TestLogKeepsTenLedgersOfEventsAndItsDeliveriesAcrossARestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := openTestLog(t, directory, maxLogSize)
	for sequence := range 10 * record.MaxHistoryCount {
		recordTestCommand(log, sequence)
	}
	require.NoError(t, log.saveEntries())
	log.mergeEntries(entry{DeliveredID: "0"})
	require.NoError(t, log.saveEntries())

	reopened := openTestLog(t, directory, maxLogSize)
	require.Len(t, listIDs(reopened), 10*record.MaxHistoryCount)
	require.Equal(t, readAllEvents(log), readAllEvents(reopened))
	_, undelivered := reopened.findUndelivered()
	require.Equal(t, "1", undelivered.ID)
	require.Equal(t, "0", reopened.readPage(log.readPage(Cursor{}).Next).ListEvents()[0].ID, "the cursor of another process")
}

func TestDamagedLinesAreAGapUntilAPeerRestoresThem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	peer := openTestLog(t, directory, maxLogSize)
	for sequence := range 4 {
		recordTestCommand(peer, sequence)
	}
	require.NoError(t, peer.saveEntries())
	content, err := os.ReadFile(peer.path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(peer.path, bytes.Replace(content[:len(content)-5], []byte(`"id":"1"`), []byte(`"id":"9"`), 1), 0o600))

	damaged := openTestLog(t, directory, maxLogSize)
	require.Equal(t, []string{"0", "gap-2", "2"}, listIDs(damaged))
	damaged.mergeEntries(peer.readPage(Cursor{}).Entries...)
	require.NoError(t, damaged.saveEntries())
	require.Equal(t, []string{"0", "1", "2", "3"}, listIDs(openTestLog(t, directory, maxLogSize)))
}

func TestFailedAppendIsRepeatedAsARewrite(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log := openTestLog(t, directory, maxLogSize)
	recordTestCommand(log, 0)
	require.NoError(t, log.saveEntries())
	require.NoError(t, os.Remove(log.path))
	recordTestCommand(log, 1)
	require.Error(t, log.saveEntries())
	require.NoError(t, log.saveEntries())
	require.Equal(t, []string{"0", "1"}, listIDs(openTestLog(t, directory, maxLogSize)))
}

func TestExpiredEventsAreAGapAndNeverReturn(t *testing.T) {
	t.Parallel()
	const maxSizeBytes = 4096
	directory := t.TempDir()
	log, peer := openTestLog(t, directory, maxSizeBytes), openTestLog(t, t.TempDir(), maxLogSize)
	for sequence := range 50 {
		recordTestCommand(peer, sequence)
		log.mergeEntries(peer.readPage(Cursor{}).Entries...)
		require.NoError(t, log.saveEntries())
		info, err := os.Stat(log.path)
		require.NoError(t, err)
		require.LessOrEqual(t, info.Size(), int64(maxSizeBytes))
	}
	log = openTestLog(t, directory, maxSizeBytes)
	log.mergeEntries(peer.readPage(Cursor{}).Entries...)
	actual := listIDs(log)
	require.Equal(t, listIDs(peer)[51-len(actual):], actual[1:])
	gap, _ := log.findUndelivered()
	require.Equal(t, actual[0], gap.ID)

	active := &record.Release{Name: "v1", Position: record.Position{Sequence: 2}}
	signed, current := &record.Record{State: record.State{Position: active.Position, Channels: map[string]record.Channel{"llm": {Active: active}}}}, &rollout.Rollout{Position: active.Position}
	require.Empty(t, log.index.ListNewCommands([]*record.Record{signed}, log.expired.Position))
	leader := recorder{view: consensus.ControllerView{Newest: signed}}
	leader.view.Log.State.Channels = map[string]rollout.Channel{"llm": {Rollouts: []*rollout.Rollout{current}}}
	require.Empty(t, leader.listRolloutEvents(log.index, log.expired.Position))
	current.Result = rollout.ResultSucceeded
	require.Len(t, leader.listRolloutEvents(log.index, log.expired.Position), 1)
}

func TestRolloutWhoseStartHasExpiredHasAResult(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"same process": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const maxSizeBytes = 4096
			directory := t.TempDir()
			log, leader := openTestLog(t, directory, maxSizeBytes), &recorder{}
			recordActive := func(name string, sequence uint64) {
				position := record.Position{Sequence: sequence}
				leader.view.Newest = &record.Record{State: record.State{Position: position, Channels: map[string]record.Channel{"llm": {Active: &record.Release{Name: name, Position: position}}}}}
				leader.view.Log.State = rollout.State{
					Version: sequence, RecordPosition: position, Channels: map[string]rollout.Channel{"llm": {Rollouts: []*rollout.Rollout{{Position: position, ReleaseName: name}}}},
				}
				log.recordEvents(leader.listRolloutEvents)
			}
			recordActive("v1", 1)
			for sequence := range 50 {
				recordTestCommand(log, 2+sequence)
			}
			if isRestarted {
				require.NoError(t, log.saveEntries())
				log, leader = openTestLog(t, directory, maxSizeBytes), &recorder{}
				recordActive("v1", 1)
			}
			recordActive("v2", 100)
			var actual []string
			for _, event := range readAllEvents(log) {
				if event.Release != "" {
					actual = append(actual, string(event.Type)+" "+event.Release)
				}
			}
			require.Equal(t, []string{"rollout_superseded v1", "rollout_started v2"}, actual)
		})
	}
}

func FuzzLoadLines(f *testing.F) {
	directory := f.TempDir()
	f.Add([]byte(`{"event":{"id":"1","type":"command","previous_id":"1"}}`), appendLine(nil, entry{DeliveredID: "1"}))
	f.Fuzz(func(t *testing.T, encoded, suffix []byte) {
		log, reloaded := openTestLog(t, directory, maxLogSize), openTestLog(t, directory, maxLogSize)
		_, _ = log.loadLines([]byte(formatChecksum(encoded) + " " + string(encoded) + "\n" + string(suffix)))
		_, err := reloaded.loadLines(appendLines(nil, log.entries))
		require.NoError(t, err)
		require.Equal(t, listIDs(log), listIDs(reloaded))
	})
}
