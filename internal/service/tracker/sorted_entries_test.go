package tracker

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/trackerpb"
)

func TestIncrementalListEqualsTheSortedTable(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	for range 200 {
		for range random.IntN(10) {
			member := newFakeNode(fmt.Sprint("node-", random.IntN(50)), "192.0.2.1:1").member
			if member.Rack = fmt.Sprint("r", random.IntN(4)); random.IntN(3) == 0 {
				require.NoError(t, f.replica.Remove(member.Name))
			} else {
				require.NoError(t, f.replica.Register(membership.Registration{Member: member, ExpireAfter: time.Duration(random.IntN(2)) * time.Hour}))
			}
		}
		require.True(t, slices.Equal(slices.SortedFunc(slices.Values(f.replica.ListChanges(0).GetMembers()), compareLocations), f.listEntries()))
	}
}

func TestRelayReturnsOnlyTheBucketOfAnUnknownServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(200)
		request := &trackerpb.RelayRequest{MembershipDigest: f.replica.GetDigest(), NameDigests: f.computeNameDigests(200 / namesPerBucket), NodeNames: []string{"node-007"}}
		f.connect(newFakeNode("joined", "192.0.2.2:1"))
		listNames := func() (names []string) {
			response, err := f.listRelayedReports(t.Context(), request)
			require.NoError(t, err)
			for _, status := range response.GetNodes() {
				names = append(names, status.GetMember().GetName())
			}
			return names
		}
		require.Subset(t, listNames(), []string{"joined", "node-007"})
		require.Less(t, len(listNames()), 3*namesPerBucket)
		request.NameDigests = nil
		require.Len(t, listNames(), 201)
	})
}
