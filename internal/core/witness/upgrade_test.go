package witness

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// listUpgradeConfirmations returns the cases in which a child of parent is durable, with the first voters or without any.
func (l layout) listUpgradeConfirmations(parent record.State) (confirmations []confirmation) {
	named, origins := parent, l.selectNodes("oO")
	ReplaceVoters(&named, l.buildState().Voters)
	for stored := range nodeSet(1 << len(l)) {
		for exited := range nodeSet(1 << len(l)) {
			for _, child := range []record.State{parent, named} {
				copies, missing := NewCopies(child), map[bool][]string{}
				for index := range l {
					name, isOrigin, hasStored := strconv.Itoa(index), origins.hasNode(index), stored.hasNode(index)
					copies.AddNode(Holder{Name: name, IsOrigin: isOrigin, HasStored: hasStored, HasStoredVoters: hasStored, HasExited: exited.hasNode(index)})
					if !hasStored {
						missing[isOrigin] = append(missing[isOrigin], name)
					}
				}
				if stored&exited == 0 && copies.CheckDurable() == nil && (!parent.Voters.HasOnlyWitnesses() || CheckUpgradeCopies(missing[true], missing[false]) == nil) {
					confirmations = append(confirmations, confirmation{stored, exited})
				}
			}
		}
	}
	return confirmations
}

func TestSnapshotFromBeforeTheFirstVotersFindsEveryConfirmedRecord(t *testing.T) {
	for _, l := range listLayouts("oOsS", 4) {
		parent := l.buildState()
		parent.Voters = record.Voters{WitnessNames: parent.Voters.WitnessNames}
		confirmations := l.listUpgradeConfirmations(parent)
		for departed := range nodeSet(1 << len(l)) {
			resume := func(poll Poll) error {
				poll.Newest, poll.Nodes = parent, slices.Clone(poll.Nodes)
				for index := range poll.Nodes {
					poll.Nodes[index].IsOptional = departed.hasNode(index)
				}
				return poll.CheckOriginRecords()
			}
			l.findLosses(t, confirmations, resume, func(confirmed confirmation, found evidence) {
				require.FailNow(t, "a confirmed record is lost", "%s with %04b departed: %04b, then %04b", l, departed, confirmed, found)
			})
		}
	}
}

func TestUpgradeAwaitsNoRetiredNode(t *testing.T) {
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{WitnessNames: []string{"origin", "retired"}}},
		Nodes: []Node{
			{Name: "origin", IsOrigin: true, HasAnswered: true}, {Name: "running", HasAnswered: true},
			{Name: "retired-origin", IsOrigin: true, IsOptional: true}, {Name: "retired", IsOptional: true},
		},
	}
	require.NoError(t, poll.CheckOriginRecords())
}
