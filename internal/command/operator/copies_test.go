package operator

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func withHost(host string) fleetstatustest.Option {
	return func(node *fleetstatus.NodeStatus) { node.Address = host + ":7071" }
}

func withMachineID(node *fleetstatus.NodeStatus) { node.Report.MachineID = 1 }

func withoutRecord(node *fleetstatus.NodeStatus) { node.Report.RecordPosition = record.Position{} }

func newCopiesWait(release *record.Release, requestedCount int) *copiesWait {
	rollout := &Rollout{Channel: record.DefaultChannel, Release: *release, position: release.Position}
	return &copiesWait{rollout: rollout, requestedCount: requestedCount, printer: newProgressPrinter(io.Discard), hosts: newHostResolver()}
}

func TestCopiesWaitCountsConfirmedHoldersOnDistinctHosts(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed, downloading := fleetstatustest.WithSealed(release), fleetstatustest.WithDownload(release, 500_000, 0)
	newServers := func(options ...[]fleetstatustest.Option) (servers []fleetstatus.NodeStatus) {
		for index, server := range options {
			servers = append(servers, fleetstatustest.NewServer(string(rune('a'+index)), server...))
		}
		return servers
	}
	type options = []fleetstatustest.Option
	originHost, otherHost := withHost("10.0.0.1"), withHost("10.0.0.2")
	for name, test := range map[string]struct {
		servers         []fleetstatus.NodeStatus
		requestedCount  int
		expectedPending string // empty if the wait is done
	}{
		"no second node":       {},
		"no subscriber":        {servers: newServers(options{otherHost, fleetstatustest.WithChannel("other")})},
		"second holder":        {servers: newServers(options{otherHost, sealed})},
		"incomplete":           {servers: newServers(options{otherHost, downloading}), expectedPending: "nearest from a (downloading, 50%)"},
		"unconfirmed":          {servers: newServers(options{otherHost, sealed, fleetstatustest.WithConfirmation(false)}), expectedPending: "1 of 2 copies"},
		"silent":               {servers: newServers(options{otherHost, sealed, fleetstatustest.WithSilence(time.Minute)}), expectedPending: "a (unreachable"},
		"only one host":        {servers: newServers(options{originHost, sealed})},
		"on the origin's host": {servers: newServers(options{originHost, sealed}, options{otherHost, downloading}), expectedPending: "nearest from b"},
		"too few nodes":        {servers: newServers(options{otherHost, sealed}), requestedCount: 3, expectedPending: "knows only 2 nodes"},
		"explicit on one host": {servers: newServers(options{originHost, sealed}), requestedCount: 2, expectedPending: "knows only 1 machine"},
		"explicit on one machine with two addresses": {
			servers: newServers(options{otherHost, withMachineID, sealed}), requestedCount: 2, expectedPending: "knows only 1 machine",
		},
		"report precedes the commit": {servers: newServers(options{otherHost, sealed, withoutRecord}), expectedPending: "1 of 2 copies"},
		"other channel": {
			servers:         newServers(options{otherHost, fleetstatustest.WithChannel("other"), sealed}, options{withHost("10.0.0.3"), downloading}),
			expectedPending: "nearest from b",
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := append([]fleetstatus.NodeStatus{fleetstatustest.NewOrigin("origin", originHost, withMachineID, sealed)}, test.servers...)
			wait := newCopiesWait(release, test.requestedCount)
			isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release}, nodes...))
			require.NoError(t, err)
			require.Equal(t, test.expectedPending == "", isDone)
			if !isDone {
				require.Contains(t, *wait.pending.Load(), test.expectedPending)
			}
		})
	}
}

func TestCopiesWaitFailsOnceReleaseIsSuperseded(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	_, err := newCopiesWait(release, 0).handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: fleetstatustest.NewRelease("v2", 2)},
		fleetstatustest.NewOrigin("origin", fleetstatustest.WithSealed(release)), fleetstatustest.NewServer("a")))
	require.ErrorIs(t, err, ErrSuperseded)
}

func TestCopiesWaitOfAPromotionIgnoresReportsFromBeforeItsRecord(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	release.SelectedPosition = record.Position{Generation: 1, Sequence: 2}
	sealed := fleetstatustest.WithSealed(release)
	for reportPosition, expectedIsDone := range map[record.Position]bool{release.Position: false, release.SelectedPosition: false, fleetstatustest.NewestPosition: true} {
		wait, server := newCopiesWait(release, 0), fleetstatustest.NewServer("a", sealed)
		wait.rollout.position, server.Report.RecordPosition = fleetstatustest.NewestPosition, reportPosition
		isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release}, fleetstatustest.NewOrigin("origin", sealed), server))
		require.NoError(t, err)
		require.Equal(t, expectedIsDone, isDone, reportPosition)
	}
}

func TestCopiesOnOneMachineAreReportedAsSuch(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed := fleetstatustest.WithSealed(release)
	for hosts, expected := range map[[2]string]bool{{"10.0.0.1", "10.0.0.1"}: true, {"127.0.0.1", "127.0.0.2"}: true, {"10.0.0.1", "10.0.0.2"}: false} {
		wait := newCopiesWait(release, 0)
		isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release},
			fleetstatustest.NewOrigin("origin", withHost(hosts[0]), sealed), fleetstatustest.NewServer("a", withHost(hosts[1]), sealed)))
		require.NoError(t, err)
		require.True(t, isDone)
		require.Equal(t, expected, wait.isOnOneMachine, hosts)
	}
}

func TestDefaultCopiesWaitNeedsASecondMachine(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed, host := fleetstatustest.WithSealed(release), withHost("10.0.0.1")
	wait := newCopiesWait(release, 0)
	isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release},
		fleetstatustest.NewOrigin("origin", host, sealed), fleetstatustest.NewServer("a", host, sealed)))
	require.NoError(t, err)
	require.Len(t, wait.holders, 1)
	knownissue.ExpectFailure(t, "without --copies, publish succeeds although one machine holds the release", isDone)
}

func TestUnselectedVariantAwaitsNoAbsentOrigin(t *testing.T) {
	v1 := fleetstatustest.NewRelease("v1", 1)
	release := v1.WithVariants([]record.Release{
		{Variant: "default", ManifestDigest: fleetstatustest.NewRelease("other", 1).ManifestDigest}, {Variant: "gpu=h100", ManifestDigest: v1.ManifestDigest, SizeBytes: v1.SizeBytes},
	})
	content := record.ListContents(&release)[1]
	selector := fleetstatustest.NewServer("selector", withHost("10.0.0.4"), fleetstatustest.WithSilence(time.Minute))
	selector.Labels = "gpu=h100"
	other := fleetstatustest.NewServer("other", withHost("10.0.0.3"))
	for name, test := range map[string]struct {
		servers        []fleetstatus.NodeStatus
		requestedCount int
		expectedIsDone bool
	}{
		"unselected":         {servers: []fleetstatus.NodeStatus{other}, expectedIsDone: true},
		"explicit count":     {servers: []fleetstatus.NodeStatus{other}, requestedCount: 2},
		"absent selector":    {servers: []fleetstatus.NodeStatus{other, selector}},
		"no server is known": {},
	} {
		t.Run(name, func(t *testing.T) {
			wait := newCopiesWait(content, test.requestedCount)
			handleSnapshot := func(secondOptions ...fleetstatustest.Option) bool {
				isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: &release}, append([]fleetstatus.NodeStatus{
					fleetstatustest.NewOrigin("first", withHost("10.0.0.1"), fleetstatustest.WithSealed(content)),
					fleetstatustest.NewOrigin("second", append(secondOptions, withHost("10.0.0.2"))...),
				}, test.servers...)...))
				require.NoError(t, err)
				return isDone
			}
			require.False(t, handleSnapshot(), "the second origin is downloading")
			require.Equal(t, test.expectedIsDone, handleSnapshot(fleetstatustest.WithSilence(time.Minute)))
		})
	}
}
