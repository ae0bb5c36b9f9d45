package tracker

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// commitCommand commits a record with the voters that the tracker proposes.
func (f *fixture) commitCommand() *record.Record {
	next, err := record.DeriveChild(f.fleet.Operator, f.ledger.GetNewest())
	require.NoError(f.t, err)
	next.Action, next.Trackers = record.ActionConfirm, record.TrackerGroup{ID: 1, Addresses: []string{"production:7070"}}
	if head := f.buildHead(); head.GetCanReplaceVoters() {
		witness.RestoreVoters(&next, record.DecodeVoters(head.GetDroppedVoters()))
		witness.ReplaceVoters(&next, record.DecodeVoters(head.GetVoters()))
	}
	committed, err := record.Sign(f.fleet.Operator, next)
	require.NoError(f.t, err)
	_, err = f.ledger.Accept(committed.Envelope)
	require.NoError(f.t, err)
	f.advance(time.Second)
	return committed
}

// runCommand is commitCommand, and requires that the record is confirmed.
func (f *fixture) runCommand() *record.Record {
	committed := f.commitCommand()
	require.NoError(f.t, f.waitForCopies(f.t.Context(), committed))
	return committed
}

func (f *fixture) startOrigin(name string) *fakeNode {
	origin := newFakeNode(name, name+".test:1")
	origin.member.IsOrigin = true
	f.connect(origin)
	return origin
}

func (f *fixture) kill(nodes ...*fakeNode) {
	for _, peer := range nodes {
		f.disconnect(peer)
		f.processStates[peer.member.Address] = processEnded
	}
}

// checkResumptionWith connects nodes, and returns why the tracker still accepts no command.
func (f *fixture) checkResumptionWith(nodes ...*fakeNode) error {
	f.connect(nodes...)
	f.advance(2 * maxUploadWaitTime)
	return f.checkWitnessesSince(f.startedAt)
}

func TestCommandReplacesDeadWitnessesAndSurvivesTheTracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		origin, nodes := f.startOrigin("origin"), f.startFleet(9)
		require.Len(t, f.runCommand().State.Voters.WitnessNames, record.MaxWitnessCount)
		f.kill(nodes[:8]...)
		confirmed := f.runCommand()
		require.Equal(t, []string{"node-008", "origin"}, confirmed.State.Voters.WitnessNames)
		f.restartIntact()
		origin.isContinuous = true
		require.NoError(t, f.checkResumptionWith(origin, nodes[8]))

		f.restart(t.TempDir())
		require.ErrorContains(t, f.checkResumptionWith(nodes[:8]...), "have not answered: origin, node-008")
		require.NoError(t, f.save())
		f.restart(f.directory)
		require.ErrorContains(t, f.checkResumptionWith(nodes...), "have not answered: origin;", "a restart does not make the disk intact")
		require.NoError(t, f.checkResumptionWith(origin))
		require.Equal(t, confirmed.Digest, f.ledger.GetNewest().Digest)
	})
}

func TestRestartNeedsNoWitnessThatHasDiedSinceTheLastCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(11)
		require.NotContains(t, f.runCommand().State.Voters.WitnessNames, "node-005")
		f.restartIntact()
		require.ErrorContains(t, f.checkResumptionWith(nodes[6:]...), "only 5 of 11 servers")
		require.NoError(t, f.checkResumptionWith(nodes[5]))
	})
}

func TestWitnessThatStoresNothingIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startOrigin("origin")
		nodes := f.startFleet(2)
		f.runCommand()
		nodes[0].isDiskFull, nodes[1].isDiskFull = true, true
		require.Len(t, f.runCommand().State.Voters.WitnessNames, 3)
		nodes[1].isDiskFull = false
		require.Empty(t, f.runCommand().State.Voters.WitnessNames)
		require.Equal(t, []string{"node-001", "origin"}, f.runCommand().State.Voters.WitnessNames)
	})
}

func TestDepartedNodesAreAwaitedUntilACommandReplacesThemAsWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, pod := newFixture(t), newEphemeralNode("pod")
		f.connect(pod)
		origin, nodes := f.startOrigin("origin"), f.startFleet(4)
		f.runCommand()
		f.depart(nodes[:3]...)
		f.kill(pod)
		f.advance(time.Second)
		f.restartIntact()
		require.ErrorContains(t, f.checkResumptionWith(origin, nodes[3]), "have not answered: node-000, node-001, node-002;", "they may have returned meanwhile")

		f.runCommand()
		f.restartIntact()
		require.NoError(t, f.checkResumptionWith(origin, nodes[3]))
		f.restart(t.TempDir())
		nodes[3].isContinuous = true
		require.NoError(t, f.checkResumptionWith(origin, nodes[3]))
	})
}

func TestClosedConnectionIsNoExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startOrigin("origin")
		nodes := f.startFleet(2)
		f.runCommand()
		f.kill(nodes[0])
		f.disconnect(nodes[1])
		committed := f.commitCommand()
		require.ErrorContains(t, f.waitForCopies(t.Context(), committed), "none of the servers node-001 has stored it")
		for _, state := range []processState{processEnded, processSuspended} {
			f.processStates[nodes[1].member.Address] = state
			require.NoError(t, f.waitForCopies(t.Context(), committed))
		}
	})
}

func TestSilentServerThatIsNoVoterHasNotExitedForARestartedTracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		origin := f.startOrigin("origin")
		f.advance(minCatchUpTime)
		f.runCommand()
		joined, committed := f.startFleet(1)[0], f.ledger.GetNewest()
		f.restartIntact()
		require.NoError(t, f.checkResumptionWith(origin))
		require.ErrorContains(t, f.waitForCopies(t.Context(), committed), "no server has stored it, and 1 may be running without it")
		f.processStates[joined.member.Address] = processEnded
		require.NoError(t, f.waitForCopies(t.Context(), committed))
	})
}

func TestVotersThatAnEarlierOperatorDropsStillConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := append(f.startFleet(1), f.startOrigin("old"))
		f.advance(time.Second)
		f.runCommand()
		f.kill(nodes...)
		f.startOrigin("new")
		var committed *record.Record
		for range 2 {
			next, err := record.DeriveChild(f.fleet.Operator, f.ledger.GetNewest())
			require.NoError(t, err)
			next.Action, next.Voters, next.PreviousVoters, next.VotersPosition = record.ActionConfirm, record.Voters{}, record.Voters{}, record.Position{}
			committed, err = record.Sign(f.fleet.Operator, next)
			require.NoError(t, err)
			_, err = f.ledger.Accept(committed.Envelope)
			require.NoError(t, err)
			f.advance(time.Second)
			require.ErrorContains(t, f.waitForCopies(t.Context(), committed), "start old, node-000")
		}
		f.connect(nodes[0])
		f.advance(time.Second)
		require.NoError(t, f.waitForCopies(t.Context(), committed))
	})
}

func TestVoterWithoutAMembershipEntryCanBeRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.submit(record.State{Voters: record.Voters{ServerNames: []string{"compacted"}}})
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_REMOVED, f.addTombstone("compacted", false))
		require.Equal(t, trackerpb.RemoveNodeResponse_OUTCOME_UNKNOWN_NAME, f.addTombstone("other", false))
	})
}

func TestNodeCountsOnlyOnceAConfirmedRecordNamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := append(f.startFleet(2), f.startOrigin("old"))
		f.advance(time.Second)
		f.runCommand()
		f.kill(nodes...)
		f.startOrigin("new")
		f.connect(newEphemeralNode("pod"))
		f.advance(time.Second)
		for range 2 {
			require.ErrorContains(t, f.waitForCopies(t.Context(), f.commitCommand()), "start old, node-000, node-001")
		}
		f.connect(nodes[0])
		f.advance(time.Second)
		require.Equal(t, []string{"new", "old"}, f.runCommand().State.Voters.OriginNames)
		f.kill(nodes[0])
		f.runCommand()
	})
}

func TestSnapshotOfTheTrackerDoesNotResumeWithoutAHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startOrigin("origin")
		nodes := f.startFleet(3)
		f.runCommand()
		f.restartIntact() // The origin and the last server may have confirmed anything since a snapshot of this disk.
		require.ErrorContains(t, f.checkResumptionWith(nodes[:2]...), "have not answered: origin, node-002;")
		require.NoError(t, f.checkResumptionWith(nodes[2]))
	})
}

func TestEmptiedMemberCommitsNoRecoveryWithoutTheAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(2)
		parent := f.runCommand()
		checkRecovery := func(isApproved bool) error {
			next, err := record.DeriveChild(f.fleet.Operator, parent)
			require.NoError(t, err)
			next.Action, next.Position.Epoch, next.Trackers.ID = record.ActionRecoverGroup, 1, 2
			if isApproved {
				next.ApproveRecovery(f.fleet.Authority)
			}
			recovery, err := record.Sign(f.fleet.Operator, next)
			require.NoError(t, err)
			nodes[0].session.hello.TrackerAddress = "production:7070"
			return f.checkRecoveryBase(t.Context(), parent, recovery)
		}
		f.restartIntact()
		require.Error(t, f.checkResumptionWith(nodes[0]))
		require.NoError(t, checkRecovery(false))

		f.restart(t.TempDir())
		require.Error(t, f.checkResumptionWith(nodes[0]))
		require.NoError(t, checkRecovery(true))
		require.ErrorContains(t, checkRecovery(false), "the authority key has not approved")
	})
}

func TestOnlyTheSoleMemberTakesALaterRecordForAStaleDisk(t *testing.T) {
	for trackerAddress, expected := range map[string]bool{"production:7070": true, "removed:7070": false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			nodes := f.startFleet(1)
			next, err := record.DeriveChild(f.fleet.Operator, f.runCommand())
			require.NoError(t, err)
			later, err := record.Sign(f.fleet.Operator, next)
			require.NoError(t, err)
			f.restartIntact()
			f.connect(nodes...)
			nodes[0].session.hello.TrackerAddress = trackerAddress
			f.storeAdopted(later)
			require.Equal(t, expected, f.hasLostDisk.Load(), trackerAddress)
			require.Equal(t, expected, f.group.GetView().Members[0].IsSelf, "it learns its address from the nodes")
		})
	}
}

func TestEmptiedTrackerWaitsForADepartedNodeWithTheOnlyCopy(t *testing.T) {
	for name, leaveOnlyCopy := range map[string]func(f *fixture, holder, other *fakeNode){
		"it returned while the other was down": func(f *fixture, holder, other *fakeNode) {
			f.depart(holder)
			f.advance(time.Second)
			f.kill(other)
			f.connect(holder)
			f.advance(time.Second)
		},
		"the other has a full disk": func(_ *fixture, _, other *fakeNode) { other.isDiskFull, other.isContinuous = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				nodes := f.startFleet(2)
				f.runCommand()
				leaveOnlyCopy(f, nodes[0], nodes[1])
				confirmed := f.runCommand()
				f.depart(nodes[0])
				f.advance(time.Second)
				f.restart(t.TempDir())
				require.ErrorContains(t, f.checkResumptionWith(nodes[1]), "have not answered: node-000")
				require.NoError(t, f.checkResumptionWith(nodes[0]))
				require.Equal(t, confirmed.Digest, f.ledger.GetNewest().Digest)
			})
		})
	}
}

func TestRestoredTrackerWaitsForEveryNode(t *testing.T) {
	for name, isBlockSnapshot := range map[string]bool{"copy": false, "block snapshot that a node reveals": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, backup := newFixture(t), t.TempDir()
				nodes := append(f.startFleet(3), f.startOrigin("origin"))
				f.advance(time.Second)
				f.runCommand()
				f.restartIntact()
				require.NoError(t, os.CopyFS(backup, os.DirFS(f.directory)))
				if isBlockSnapshot { // the original directory keeps its inodes, as a snapshot does
					original := f.directory
					f.restart(backup)
					backup = original
				}
				require.NoError(t, f.checkResumptionWith(nodes...))
				if isBlockSnapshot {
					f.runCommand()
				}
				f.kill(nodes[:2]...)
				f.runCommand()
				f.restart(backup)
				require.ErrorContains(t, f.checkResumptionWith(nodes[:2]...), "have not answered: origin, node-002")
			})
		})
	}
}

func TestEmptiedTrackerWaitsForNodesThatOnlyAnotherMemberKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.checkResumptionWith(f.restartWithRecord(3)...))
		require.ErrorContains(t, f.checkWitnesses(consensus.Resumption{Since: f.startedAt, PeerNodeCount: 4}), "1 of 4 nodes")
	})
}

func TestCommandAndEmptiedTrackerAreNeverBothConfirmedAcrossAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		f.publish("v1")
		f.advance(time.Second)
		for _, peer := range nodes[1:] {
			peer.isSilent, peer.isContinuous = true, true
		}
		committed := f.publish("v2")
		f.advance(10 * time.Second)
		require.ErrorContains(t, f.waitForCopies(t.Context(), committed), "no origin has stored it, and only 1 of 3 servers")

		f.restart(t.TempDir())
		nodes[1].isSilent, nodes[2].isSilent = false, false
		require.NoError(t, f.checkResumptionWith(nodes[1:]...))
	})
}

func TestNewEphemeralServerDoesNotRaiseTheMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.restartWithRecord(3)
		require.NoError(t, f.checkResumptionWith(nodes[0], nodes[1], newEphemeralNode("pod")))
	})
}
