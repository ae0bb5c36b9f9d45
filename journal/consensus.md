# Ordering commands by consensus

[One durable log](durable-log.md) has replaced much of this design.

## Problem

The highest record won, over the whole state, and positions came from clocks and fixed steps. With default settings a fleet went from v3 back to v2,
lost a revocation, ignored an acknowledged rollback, and let a slow publication overwrite an urgent fix. Each earlier patch had moved the fault to another case.

Raft solves the order, but assumes that a voter forgets nothing. Our trackers need no backup, may be restored from one anyway, and cannot tell.

## Options

| Question | Option | Verdict |
|---|---|---|
| Library | `hashicorp/raft` | Not built. It owns goroutines, timers and the transport, so a seed cannot reproduce a run. |
| | `etcd-io/raft` | Chosen. A history of 2 minutes takes about 0.1 s of one core. |
| Lost disks | A write-ahead log, stable voter IDs, and no vote until caught up | Not built. The library panics when a heartbeat commits beyond a shortened log, and a restored voter can vote twice in one term. |
| | A new voter ID for each process, and the log in memory | Chosen. It is Raft's crash-stop model exactly, and a restart, a wipe and a restore take one path. The cost is a rule for forming a new cluster, which resuming from the servers needs in any design. |
| Change of members | A configuration change that carries the record | Not built. Growing from one to two needs the new voter's ID before the commit. |
| | The record ends the cluster, and the new members form the next | Chosen. It needs no code of its own. |
| Reservation | A later reservation cancels earlier ones | Rejected: a mistyped `publish` would kill a running one. Only a commit or a rollback cancels. |
| Names | An index at the trackers or the origin | Rejected: it is lost with their disks. The record carries 20 bytes per name. |
| Who may send Raft messages | Any node certificate | Rejected: every server has one. A member is whoever answers at the signed address. |
| Empty trackers, no node in reach | The operator's directory remembers the last record | Not built. It is copied, may be read-only, and a rebuilt test fleet would be refused. |

## What cannot be had

A tracker that has kept running must accept commands while most servers are down, and trackers that have lost their disks must resume from a majority of the servers.
A record made under the first rule can be missed under the second, and the survivors cannot tell. So a command waits for half of the servers when it can, and says when it could not.
A member with an empty or copied disk does not count while another is absent. If two histories still arise, they are detected and stop all commands.

## What failed

- **Synchronous writes.** The first replica synced inside its event loop. It passed 6,000 simulated histories, whose disks took no time. On a machine with saturated disks,
  four real-process tests failed within the same 15 s: each sync outlasted the election timeout, and each election needed a sync. Writes now run beside the loop and delay only
  acknowledgements. With simulated writes of up to 4 s there is no election.
- **Following the higher of two histories.** A wiped tracker started a second history. With as many records as the real one, a nonce decided, and `trackers recover` dropped the
  active release. Nodes now refuse a record of another history, and a recovery selects the one that more servers follow.
- **Uniform random faults.** Six rules were broken on purpose. 600 histories with faults at uniform times found two of them. The other four need a fault within one round trip
  of a commit by a bare majority. With a fault aimed at that moment, seven such mutations are each found within 80 histories.
- **Ranking pending records by term,** as Paxos does. I knew that terms start anew once a majority has lost its disks, and guessed that it could not matter. With the aimed faults,
  15 of 10,000 histories committed two children of one record, most because an old ballot outranked a newer one. Ballots now hold no term, which also frees votes from the disk:
  a formation adopts the one pending record, and waits for every member if there are two. In another of the 15, a founder counted with an outdated status and never joined,
  so a cluster now waits for all founders. That let two formations starve each other in one history; members now defer to those before them, with a random delay.
- **A strict majority of servers for a write.** With one of two servers stopped, every record waited for the timeout. Half is enough, since a resumption needs more than half.
- **Uploading the history oldest first.** At 0.7 s per sync, a wiped tracker took 3.5 s for four records. It now stores the newest first.
- **A sample of peers for a cold start.** Three lucky samples in a row let a minority of servers activate. Nodes now merge the sets of servers that they have heard from.

## Results

Measured on a shared 32-core machine with a load average of 50 to 110, unless marked as simulated.

| Figure | Result | Command |
|---|---|---|
| `limit` and `rollback`, three trackers 80 ms apart, with process start | Medians 0.25 to 0.37 s in two runs; worst 0.54 s of 140 | `go test ./test/order -run xxx -bench Commit` |
| The same `rollback`, when it asked every tracker for holders | Median 0.54 s | |
| A command that starts as the leader is killed or stopped | Median 1.8 s; worst 3.3 s of 30 | `-bench Failover` |
| The same, before a leader left a cluster without a majority at once | Worst 4.7 s | |
| One tracker, 1,000 nodes: a record reaches all; cores in a rollout, and idle | 0.18 to 0.40 s; 0.05 to 0.08; 0.02 | `go test ./test/e2e -run xxx -bench TrackerLoad` |
| Simulated histories on 1, 2, 3 and 5 trackers | 15,000, with 519,000 successful commands; no violation | `go test ./internal/core/consensus -history-count N` |
| Real processes, a minute per history, three at once | 163 histories in an hour with ballots ranked by term, 99 without, and 39 on the final code; no violation | `go test ./test/order -run RandomHistories -duration 1h` |
| The same checker on `3abcfed` | 7 of 12 histories fail; in one, two servers go back | `-binary PATH` |

The real-process hour did not find the faults that the simulation found.
