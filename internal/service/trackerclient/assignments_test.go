package trackerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func TestServerFollowsTheNewestAssignmentOfItsOwnGroup(t *testing.T) {
	const ownGroupID, otherGroupID = 1, 2
	newAssignment := func(version uint64) rollout.Assignment {
		position := record.Position{Generation: 1, Sequence: version}
		return rollout.Assignment{Grant: rollout.Grant{Position: position}, SucceededPosition: position}
	}
	var table assignmentTable
	streams := []*stream{{address: "a"}, {address: "b"}, {address: "c"}}
	for index, sent := range []*trackerpb.Assignments{{GroupId: ownGroupID, Version: 5}, {GroupId: ownGroupID, Version: 4}, {GroupId: otherGroupID, Version: 9}} {
		sent.Assignments = []*trackerpb.Assignment{rollout.EncodeAssignment("llm", newAssignment(sent.GetVersion()))}
		table.replace(streams[index], sent)
	}
	for index, expected := range []rollout.Assignment{newAssignment(5), newAssignment(4), newAssignment(4).WithoutGrant()} {
		actual, isCurrent := table.getAssignment(ownGroupID, "llm")
		require.Equal(t, expected, actual)
		require.Equal(t, index < 2, isCurrent)
		table.replace(streams[index], nil)
	}
}
