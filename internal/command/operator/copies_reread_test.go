package operator

import (
	"context"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestCopiesWaitCountsAHostOnceUnderAllItsAddresses(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed := fleetstatustest.WithSealed(release)
	for host, isDistinct := range map[string]bool{"first.test": false, "::ffff:10.0.0.1": false, "second.test": true, "unknown.test": true} {
		wait := newCopiesWait(release, 2)
		wait.hosts.lookupIP = func(_ context.Context, _, host string) ([]netip.Addr, error) {
			return map[string][]netip.Addr{
				"first.test": {netip.MustParseAddr("fd00::1"), netip.MustParseAddr("10.0.0.1")}, "second.test": {netip.MustParseAddr("10.0.0.2")},
			}[host], nil
		}
		isDone, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release},
			fleetstatustest.NewOrigin("origin", withHost("10.0.0.1"), sealed), fleetstatustest.NewServer("a", withHost("["+host+"]"), sealed)))
		require.NoError(t, err)
		require.Equal(t, isDistinct, isDone, host)
	}
}

func TestRepeatedPublicationAsksAnotherHolderAfterAFailedReread(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed := fleetstatustest.WithSealed(release)
	for name, test := range map[string]struct {
		serverNames, expectedHolders []string
		expectedErr                  error
	}{
		"one server suffices": {serverNames: []string{"a", "b"}, expectedHolders: []string{"origin", "a"}},
		"faulty servers":      {serverNames: []string{"damaged", "hung", "refusing", "z"}, expectedHolders: []string{"origin", "z"}},
		"no server answers":   {serverNames: []string{"refusing"}, expectedHolders: []string{"origin"}, expectedErr: syscall.ECONNREFUSED},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				wait, nodes := newCopiesWait(release, 0), []fleetstatus.NodeStatus{fleetstatustest.NewOrigin("origin", sealed)}
				for _, serverName := range test.serverNames {
					nodes = append(nodes, fleetstatustest.NewServer(serverName, withHost("127.0.0.1"), sealed))
				}
				stalled := fleetstatustest.NewServer("stalled", fleetstatustest.WithDownload(release, 0, 0))
				stalled.Report.Channels[0].Releases[0].Reason = "disk is full"
				nodes = append(nodes, stalled)
				wait.rereads = &copyRereads{expectedDuration: rereadGraceTime, states: map[string]rereadState{}}
				wait.rereads.requestReread = func(holder, _ *fleetstatus.NodeStatus) (bool, error) {
					switch holder.Name {
					case "hung":
						<-t.Context().Done()
					case "refusing":
						return false, syscall.ECONNREFUSED
					}
					return holder.Name != "damaged", nil
				}
				var err error
				startTime := time.Now()
				for isDone := false; !isDone && err == nil; time.Sleep(time.Second) {
					require.Less(t, time.Since(startTime), time.Hour)
					isDone, err = wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release}, nodes...))
				}
				require.ErrorIs(t, err, test.expectedErr)
				require.ElementsMatch(t, test.expectedHolders, wait.holders)
			})
		})
	}
}

func TestCopyWithUnreadPiecesCountsOnlyAfterItsReread(t *testing.T) {
	release := fleetstatustest.NewRelease("v1", 1)
	sealed, rereading := fleetstatustest.WithSealed(release), fleetstatustest.WithDownload(release, release.SizeBytes, 0)
	unread := fleetstatustest.WithReplica(release, fleetstatus.ReleaseReport{State: fleetstatus.StateStaged, VerifiedBytes: release.SizeBytes, HasUnreadPieces: true})
	for name, test := range map[string]struct {
		copyCount                         int
		origin, server                    fleetstatustest.Option
		isIntact, isOriginOverdue         bool
		expectedRequests, expectedHolders []string
	}{
		"nothing is shared":   {copyCount: 2, origin: sealed, server: sealed, expectedHolders: []string{"origin", "a"}},
		"intact server":       {copyCount: 2, origin: sealed, server: unread, isIntact: true, expectedRequests: []string{"a"}, expectedHolders: []string{"origin", "a"}},
		"rotted server":       {copyCount: 2, origin: sealed, server: unread, expectedRequests: []string{"a"}, expectedHolders: []string{"origin"}},
		"origin suffices":     {copyCount: 1, origin: rereading, server: unread, isIntact: true},
		"origin reports late": {copyCount: 1, origin: fleetstatustest.WithConfirmation(false), server: unread, isIntact: true},
		"origin is overdue":   {copyCount: 1, origin: rereading, server: unread, isIntact: true, isOriginOverdue: true, expectedRequests: []string{"a"}, expectedHolders: []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var requests []string
				wait := newCopiesWait(release, test.copyCount)
				wait.rereads = &copyRereads{expectedDuration: rereadGraceTime, selectionTime: time.Now(), states: map[string]rereadState{}}
				wait.rereads.requestReread = func(holder, _ *fleetstatus.NodeStatus) (bool, error) {
					requests = append(requests, holder.Name)
					return test.isIntact, nil
				}
				if test.isOriginOverdue {
					time.Sleep(rereadGraceTime)
				}
				for range 2 {
					_, err := wait.handleSnapshot(fleetstatustest.NewSnapshot(record.Channel{Active: release},
						fleetstatustest.NewOrigin("origin", withHost("10.0.0.1"), test.origin), fleetstatustest.NewServer("a", withHost("10.0.0.2"), test.server)))
					require.NoError(t, err)
					wait.rereads.requests.Wait()
				}
				require.Equal(t, test.expectedRequests, requests)
				require.ElementsMatch(t, test.expectedHolders, wait.holders)
			})
		})
	}
}
