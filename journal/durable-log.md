# One durable log

This replaces the in-memory log of [consensus.md](consensus.md), the quorum of [witnesses.md](witnesses.md), and the replication in [events.md](events.md).

## Problem

The trackers' Raft log lived in memory, because a tracker could be restored from a backup without knowing it. A second quorum system of witnesses, exits and relayed answers made up for that, and the controller and the events each had a file and a replication of their own. Most known issues of ordering came from what these inferred about absent nodes.

## Options

| Question | Option | Verdict |
|---|---|---|
| Storage | etcd's WAL | It brings etcd's server module, and separate snapshot files. |
| | bbolt | Chosen: one transaction holds the identity, the entries and a snapshot. A separate goroutine writes, so a slow disk delays no tick. |
| Who may vote after a restart | Every process, as in plain Raft | A restored block snapshot then outvotes a command (`VOTES_AFTER_RESTORE`). |
| | None, until the leader admits it | A restart of a sole tracker would need both other voters. |
| | One whose mount and inode show the same disk | Chosen. Any other takes a new ID. |
| Without a majority of such voters | Any majority continues | It loses a command to one old disk (`TRUSTS_UNVERIFIED`). |
| | Every member must answer | A lost origin would stop a rollout after a power loss, against P6. |
| | A majority continues switches, and commands await the absent | Chosen, if every process has restarted and no disk is known to be lost. |
| A server without a tracker | Peers relay the request for a confirmation | Chosen: one call, through up to three peers. It also works with a sole tracker down. |
| | A peer relays its tracker connection | Chosen for grants, which need its reports. One hop, and only while a switch is due or a plan is unfinished. |

## A reboot beside an absent voter

Of three voters, A is down, B returns from a new mount, and C has kept running. In another execution C was cut off, A and B confirmed a rollback, A died, and B returned from a snapshot. B and C see the same in both. So either A and B may not confirm without C, or B and C must wait for A, for switches too.

| Option | Verdict |
|---|---|
| C vouches while a lease lasts | On paper. A reboot takes minutes, and A and B would wait that long after each loss of C. |
| The leader removes A once it is silent | On paper. It covers a power loss of B, but if A returns after C has failed, a majority of intact disks waits. That is the ordinary promise of Raft. |
| B leaves a token of its clean stop on its disk | Unsafe: a snapshot taken after the stop has the token (`RETIRES_AS_INTACT`). |
| B retires at its clean stop, if A is absent | Chosen. It gives up its ID and marks its disk as unverified, so nothing commits without C, which may then continue with A or B on any disk. |

The cost: if C fails too, and A and B return, commands wait for C although B's mount is unchanged. A must have been silent for 2.5 s, so three voters that stop together do not retire.
C founds the cluster in the step in which it leaves the old one. While it is idle, a founder that merely names it can commit without it (`CUSTODY_OUTLASTS_ID`).

A power loss of B remains a conflict, and waits (`TestSwitchesWaitAfterAPowerLossThatMayBeARestore`). The one permitted exception was too narrow, though. It required that no process had had a leader since its start, so the order of the restarts decided whether a rollout finished. It now requires that none has heard from the absent voter since its start.

## Voters that only dial out

A member asks such a node to dial back: a tracker through the node's stream, and another node in the answer to a poll, which works while the tracker is down. Two such voters cannot admit an emptied tracker unless they reach each other, so it forwards between them.
A tracker is never dialed back, since any node could then answer for its address.

## What the checks found

`internal/core/consensus/model/check.sh` searches eight bounded configurations of up to 16 million states, in under three minutes, and requires a violation from each of 13 mutations. It uses hash compaction. Four of the mutations were the implementation until the model ran, and 400 seeds of the simulation had passed them:

- `INTACT_BEFORE_COMMIT`: a founder with an old disk counted as intact before its cluster had committed an entry. A second founder then awaited nobody.
- `IGNORES_RETURNED_TERM`: an old disk had forgotten a term, so the log of an awaited member outranked the later cluster's.
- `IGNORES_RETURNED_MEMBERS`: an old disk had forgotten a change of members, and only the new member held a command.
- `TRUSTS_PLACEHOLDERS`: a member that had missed a founding counted as intact, since it had acknowledged nothing. But it can found the next cluster with one other, and one old disk then lost a command. The trace needs three foundings and the bound was two, so a search now starts after the first.

The model has three voters and one spare process, and makes elections and foundings atomic. The simulation (`TestRandomHistories` in `internal/core/consensus`) covers the polls, the other group sizes and liveness. It found that a voter without its first snapshot counted as a lost disk, and that a tie between logs could select a removed voter's.

The first test with real processes at round trips of 600 ms found three more faults. A founder ignored the round trip to members without a log, and stepped down before their first answer. The first command's 12 s covered both the discovery and the founding. And a command allowed 5 s for an answer that takes nine round trips with a record of 750 kB, so that timeout now restarts with each read.

## Time

Measured on 11 shared cores. A trace of `rollback` showed five status streams in sequence, each to three trackers. Ending a stream closes its connection, so each costs three handshakes. The first had no confirmed report, and another asked for a holder that had just reread the release; both are gone.
In three alternating pairs of 12 commands, the median fell from 95, 113 and 151 ms to 90, 100 and 143, while the load rose from 23 to 91 and `limit` took 48 to 69 ms. What remains is the start of the process (25 to 30 ms), one commit, and three waits for reports.

An earlier run at a load of 60 to 190 had listed 10,000 joining servers after 82 s, against 31 s at `c0ddc4a6`. One run each of `tracker-load`, also on busy cores:

| Servers | Version | Listed | All active | CPU of a tracker | Command in the burst |
|---|---|---|---|---|---|
| 2,000 | `c0ddc4a6` | 8.7 s | 949 after 40 s | 10 to 12 s | 12.6 s |
| | The log | 8.2 s | 15.7 s | 8 s | 0.6 s |
| 4,000 | `c0ddc4a6` | 24.6 s | 1,287 after 60 s | 40 to 46 s | 21.9 s |
| | The log | 34.1 s | 40.8 s | 28 to 31 s | 1.0 s |

The agents share those cores, and with the log they activate while others still connect. That probably explains the later listing; no profile has confirmed it.

## Replaced tests

| Tests | Behavior that they demanded | Replacement |
|---|---|---|
| `core/witness`; `witnesses`, `resumption`, `exits` and `dropped_voters` in `service/tracker`; `witness_test.go` and `restore_test.go` in `test/order` | Quorums of servers, and exits | `test/order/fault_table_test.go`, `core/consensus/faults_test.go` |
| `isolation`, `joined_*`, `catchup` and `stale_disk` in `service/agent` | Answers of peers as a confirmation | `confirmer_test.go` |
| `checkpoint`, `replication` and `recorder` in `service/eventlog` | Copies of event logs, and a gap after one lost disk | `core/events/log_test.go`, `TestEventsOutlastTheRestoreOfASoleTracker` |
| `TestCommandThatReachesNoServerCausesNoFork`, `TestEmptiedMemberDoesNotTakeTheFleetForOneWithoutServers`, `TestTwoTrackersAreBothNeeded` | A command needs servers, or both of two trackers | `TestSoleTrackerAloneConfirmsNoCommand`, `TestOriginCompletesAGroupOfTwoTrackers` |
| `TestCommandWithoutEffectEndsAnEarlierOneOfUnknownOutcome` | It blocked `ballot.pb` | The test of that name, with a record that only the leader's log has |
| `TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer` | Resumption from servers | `TestLostStateHaltsAnUnfinishedPlan` |
| `upgrade_{activation,first_version,fork,mixed_rack,plan,rollout,snapshot}_test.go` in `test/order` | Running beside earlier versions | `upgrade_released_test.go` |
| `TestSwitchesContinueAfterTheOriginIsLostAndOnlyTheTrackerHasRebooted` (expected failure) | Switches after a power loss beside a running voter | `TestSwitchesWaitAfterAPowerLossThatMayBeARestore`, `TestSwitchesContinueAfterTheOriginIsLostAndTheHostsHaveRestartedInTurn`, `TestVotersRebootInTurnWhileTheThirdIsDown` |
| `TestMemberWithTwoListedNamesHidesNoAbsentMember`, `TestSilentFormerMemberBlocksNoCommand` | Any silent address passes while a member is down | `TestSilentAliasOfAMemberBlocksNoCommand`, `TestSilentAddressOfAMemberBlocksNoCommand` |
| `TestFollowerThatResumesIntoAPipe...` (two expected failures), `TestResumedFollowerAddsOnlyTheEventsAfterTheStartOfItsFile` | A lost event returns under its ID | `TestEventsListRolloutsAndTheGapAfterTheLossOfEveryLog`, `TestEventOfARolloutThatPrecedesARecoveryHasANewID` |

Six of the lab's scenarios in `scenarios/faults` changed in `7673c724`. None changed a limit.

| Scenario | Change | Row of the fault table |
|---|---|---|
| `combined` | It pauses the second server of each rack instead of the first, which may vote. | With the tracker gone too, no majority would remain. |
| `empty-disks`, `old-disks` | A `trackers recover` follows the loss of the disks of the tracker and the origin. | A majority's disks are lost. |
| `origin-lost` | The tracker restarts with its disk, where it had an empty one. | P6 names a restart. With the origin lost too, an empty disk needs a recovery. |
| `trackers-down`, `trackers-restarted` | One tracker loses its disk, where both of two did. | One disk at a time; two of three voters need a recovery. |

Tests that empty most voters now run `trackers recover`, and those that stop both of a sole tracker's other voters start a third.
