package trackerclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
	"rackswarm/test/e2e"
)

func TestFirstReadWaitsForASlowTrackerOutsideTheGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient([]string{"fast", "slow"}, nil)
		listAnswers := func(members ...string) []string {
			state := record.State{Trackers: record.TrackerGroup{ID: 1, Addresses: members}}
			answers, err := callTrackersWithGrace(t.Context(), client.addresses, func(string) time.Duration { return client.selectGracePeriod(state) },
				func(ctx context.Context, address string) (string, error) {
					if address == "slow" && !wakeup.Sleep(ctx, 10*answerGracePeriod) {
						return "", ctx.Err()
					}
					return address, nil
				})
			require.NoError(t, err)
			return answers
		}
		require.Equal(t, []string{"fast", "slow"}, listAnswers("fast"))
		require.Equal(t, outsiderTimeout, client.selectGracePeriod(record.State{}))
		require.Equal(t, []string{"fast"}, listAnswers("fast", "slow"))
	})
}

func TestCommandWaitsForTheMajorityAfterAStaleSnapshot(t *testing.T) {
	client, snapshot := NewClient(nil, nil), fleetstatus.AgedSnapshot{Snapshot: &fleetstatus.Snapshot{}}
	head := &record.Record{State: record.State{Position: record.Position{Sequence: 2}}}
	client.history.selectRecord(head)
	require.Equal(t, outsiderTimeout, client.selectSnapshotGracePeriod(snapshot))
	snapshot.State = head.State
	require.Equal(t, answerGracePeriod, client.selectSnapshotGracePeriod(snapshot))
	snapshot.Group.Problem = "no leader"
	require.Equal(t, outsiderTimeout, client.selectSnapshotGracePeriod(snapshot))
}

func TestReadsStayOnTheHistoryOfTheCommand(t *testing.T) {
	t.Parallel()
	f, addresses := newFixture(t), []string{e2e.ReserveAddress(t), e2e.ReserveAddress(t)}
	var heads []*record.Record
	for index, address := range addresses {
		head, err := record.Sign(f.Operator, record.State{
			Position: record.Position{Epoch: uint64(index), Sequence: 1}, Action: record.ActionFormGroup,
			Trackers: record.TrackerGroup{ID: uint64(1 + index), Addresses: []string{"127.0.0.1:0"}},
		})
		require.NoError(t, err)
		f.startTracker(address)
		require.NoError(t, f.relayRecord(f.newClient(address), head))
		_, err = f.newClient(address).GetHead(t.Context()) // waits until the tracker has caught up
		require.NoError(t, err)
		heads = append(heads, head)
	}
	client, expected := f.newClient(addresses...), heads[0].State.Position
	client.history.selectRecord(heads[0])
	// Under CPU load, one tracker can miss the grace period.
	e2e.WaitUntil(t, "both trackers answer each call", func() bool {
		head, headErr := client.GetHead(t.Context())
		records, recordsErr := client.ListRecords(t.Context())
		snapshot, err := client.GetSnapshot(t.Context())
		if headErr != nil || recordsErr != nil || err != nil {
			return false
		}
		require.Equal(t, expected, head.Newest.State.Position)
		require.Equal(t, expected, records[len(records)-1].State.Position)
		require.Equal(t, expected, snapshot.State.Position)
		return len(snapshot.Trackers) == len(addresses)
	})
	require.NoError(t, client.WatchSnapshots(t.Context(), WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		require.Equal(t, expected, snapshot.State.Position)
		return len(snapshot.Trackers) == len(addresses), nil
	}))
}

func TestNodeThatReportsToOneTrackerIsNotRemovedByAnother(t *testing.T) {
	t.Parallel()
	f, reached, missed, directory := newFixture(t), e2e.ReserveAddress(t), e2e.ReserveAddress(t), t.TempDir()
	f.startTracker(reached)
	f.startTracker(missed)
	waitForState := func(address string, isReachable bool) {
		f.waitForStatus(f.newClient(address), func(fleet *fleetstatus.Fleet) bool {
			return len(fleet.Servers) == 1 && (fleet.Servers[0].State != fleetstatus.StateUnreachable) == isReachable
		})
	}
	node := f.startNode("node", directory, missed)
	waitForState(missed, true)
	node.stop()
	waitForState(missed, false)
	f.startNode("node", directory, reached)
	waitForState(reached, true)

	require.ErrorIs(t, f.newClient(missed).RemoveNodes(t.Context(), []string{"node"}, reached), ErrStillReporting)
	fleet, err := f.newClient(missed).GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, fleet.Servers, 1)
}

func TestNodeWithoutARecordDropsThePeersOfItsFormerFleet(t *testing.T) {
	t.Parallel()
	f, former, directory := newFixture(t), e2e.ReserveAddress(t), t.TempDir()
	stopTracker := f.startTracker(former)
	f.startNode("peer", t.TempDir(), former)
	node := f.startNode("moved", directory, former)
	f.waitForMemberCount(node, 2)
	stopTracker()
	node.stop()
	node = f.startNode("moved", directory, former)
	require.Positive(t, node.countNodes())
	node.stop()
	require.Zero(t, f.startNode("moved", directory, e2e.ReserveAddress(t)).countNodes())
}

func TestReportsAwaitTheMajorityAfterAStaleTracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := NewClient([]string{"fast", "slow"}, nil)
		for _, isStale := range []bool{true, false} {
			client.isStaleByAddress.Store("fast", isStale)
			reports, err := client.collectReports(t.Context(), func(ctx context.Context, address string) ([]rolloutreport.Report, error) {
				if address == "fast" || !wakeup.Sleep(ctx, 10*answerGracePeriod) {
					return nil, ctx.Err()
				}
				return []rolloutreport.Report{{}}, nil
			})
			require.NoError(t, err)
			require.Equal(t, isStale, len(reports) == 1)
		}
	})
}

func TestMinorityOfEmptyTrackersConfirmsNoHead(t *testing.T) {
	t.Parallel()
	f, addresses := newFixture(t), []string{e2e.ReserveAddress(t), e2e.ReserveAddress(t), e2e.ReserveAddress(t)}
	f.startTracker(addresses[0])
	e2e.WaitUntil(t, "the empty tracker confirms its head if it is the only one", func() bool {
		_, err := f.newClient(addresses[0]).GetConfirmedHead(t.Context())
		return err == nil
	})
	head, err := f.newClient(addresses...).GetConfirmedHead(t.Context())
	require.Error(t, err)
	require.Nil(t, head)
}

func (n *testNode) countNodes() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.table.ListMembers())
}

func TestWatchStaysOnOneSideOfAForkThatFollowsItsCommand(t *testing.T) {
	newChild := func(parent *record.Record, groupID, epoch, sequence uint64) *record.Record {
		return &record.Record{Digest: record.Digest{byte(groupID), byte(sequence)}, State: record.State{
			Position: record.Position{Epoch: epoch, Sequence: sequence}, Trackers: record.TrackerGroup{ID: groupID}, Lineage: record.NewLineage(parent),
		}}
	}
	command := newChild(nil, 1, 0, 1)
	continued, recovered, otherRecovered := newChild(command, 1, 0, 2), newChild(command, 2, 1, 1), newChild(command, 3, 2, 1)
	for name, test := range map[string]struct {
		first, second   *record.Record
		expectedRefused string
	}{
		"own group answers first": {continued, recovered, "second"},
		"own group answers last":  {recovered, continued, "first"},
		"both sides recovered":    {recovered, otherRecovered, "second"},
	} {
		t.Run(name, func(t *testing.T) {
			selection := historySelection{selected: command}
			selection.addNewest("first", test.first)
			selection.addNewest("second", test.second)
			for _, address := range []string{"first", "second"} {
				require.Equal(t, address == test.expectedRefused, selection.checkTracker(address) != nil, address)
			}
		})
	}
}
