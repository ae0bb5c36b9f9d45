package tracker

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/membership"
)

func TestNodeAboveTheMemberLimitIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, last := newFixture(t), newFakeNode("last", "192.0.2.1:1")
		for index := range membership.MaxMemberCount - 1 {
			f.getOrCreateNode(strconv.Itoa(index))
		}
		f.connect(last)
		_, err := f.handleHello(f.fleet.Node.GetIdentity(), newFakeNode("extra", "192.0.2.2:1").buildHello(), func() {}, time.Now())
		require.ErrorIs(t, err, errLimitReached)
		require.ErrorContains(t, err, "limit of 50000 node names")
		f.disconnect(last)
		f.connect(last)
	})
}
