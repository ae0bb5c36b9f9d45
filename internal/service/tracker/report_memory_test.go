package tracker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rackswarm/test/knownissue"
)

func TestRetainedReportsHaveAJointSizeLimit(t *testing.T) {
	const nodeCount = 1000
	f, reason, acceptedCount := newFixture(t), strings.Repeat("x", 32<<20), 0
	for index := range nodeCount {
		peer := newFakeNode(fmt.Sprint("node-", index), fmt.Sprint("192.0.2.1:", 1000+index))
		peer.details.Reason = reason
		if _, err := f.handleHello(peer.buildHello(), func() {}, time.Now()); err == nil {
			acceptedCount++
		}
	}
	knownissue.ExpectFailure(t, "the tracker accepts and retains 1,000 reports of 32 MiB", acceptedCount == nodeCount)
}
