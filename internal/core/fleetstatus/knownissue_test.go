package fleetstatus_test

import (
	"testing"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestCanariesThatCrashedAndRebootedRefuseThePromotion(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v1, Staged: v2, Canaries: []record.Selector{{Site: "ams"}}}, "ssss")
	for index := range snapshot.Nodes {
		snapshot.Nodes[index].Report.Channels[0].HasRestarted = true
	}
	refusingCount := len(snapshot.ListFailedCanaries(record.DefaultChannel)) + len(snapshot.ListUnconfirmedCanaries(record.DefaultChannel))
	knownissue.ExpectFailure(t, "canaries whose crash no rack peer saw can be promoted after their reboots", refusingCount == 0)
}
