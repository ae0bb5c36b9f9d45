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
| | A peer relays its tracker connection | Chosen for grants, which need its reports. One hop, and only while a switch is due. |

## What the checks found

`internal/core/consensus/model/check.sh` searches five bounded configurations of up to 16 million states, in about two minutes, and requires a violation from each of nine mutations. It uses hash compaction. Three of the mutations were the implementation until the model ran, and 400 seeds of the simulation had passed them:

- `INTACT_BEFORE_COMMIT`: a founder with an old disk counted as intact before its cluster had committed an entry. A second founder then awaited nobody.
- `IGNORES_RETURNED_TERM`: an old disk had forgotten a term, so the log of an awaited member outranked the later cluster's.
- `IGNORES_RETURNED_MEMBERS`: an old disk had forgotten a change of members, and only the new member held a command.

The model has three voters and one spare process, and makes elections and foundings atomic. The simulation (`TestRandomHistories` in `internal/core/consensus`) covers the polls, the other group sizes and liveness. It found that a voter without its first snapshot counted as a lost disk, and that a tie between logs could select a removed voter's.

## Replaced tests

| Tests | Behavior that they demanded | Replacement |
|---|---|---|
| `core/witness`; `witnesses`, `resumption`, `exits` and `dropped_voters` in `service/tracker`; `witness_test.go` and `restore_test.go` in `test/order` | Quorums of servers, and exits | `test/order/fault_table_test.go`, `core/consensus/faults_test.go` |
| `isolation`, `joined_*`, `catchup` and `stale_disk` in `service/agent` | Answers of peers as a confirmation | `confirmer_test.go` |
| `checkpoint`, `replication` and `recorder` in `service/eventlog` | Copies of event logs, and a gap after one lost disk | `core/events/log_test.go`, `TestEventsOutlastTheRestoreOfASoleTracker` |
| `TestCommandThatReachesNoServerCausesNoFork`, `TestEmptiedMemberDoesNotTakeTheFleetForOneWithoutServers`, `TestTwoTrackersAreBothNeeded` | A command needs servers, or both of two trackers | `TestSoleTrackerAloneConfirmsNoCommand`, `TestOriginCompletesAGroupOfTwoTrackers` |
| `TestCommandWithoutEffectEndsAnEarlierOneOfUnknownOutcome` | It blocked `ballot.pb` | None checks that the earlier command has ended |
| `TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer` | Resumption from servers | `TestLostStateHaltsAnUnfinishedPlan` |
| `upgrade_{activation,first_version,fork,mixed_rack,plan,rollout,snapshot}_test.go` in `test/order` | Running beside earlier versions | `upgrade_released_test.go` |

Tests that empty most voters now run `trackers recover`, and those that stop both of a sole tracker's other voters start a third.
