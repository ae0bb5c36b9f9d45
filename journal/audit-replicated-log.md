# An independent check of the replicated log

## Problem

The tests of the order of commands were written with the code, and share its assumptions. A model that had written none of it listed the
promises, and checked them with a separate workload and checker that use only the command line. A documented limit that lets a command
succeed wrongly counted as a finding. The workload is not in the repository; the method below suffices to rebuild it.

## Method

The fleet had three sites, 1 to 3 trackers, two origins, and 12 to 22 agents. Half of the agents ran a hook, and half had a second channel.

- **Load:** six concurrent, seeded clients in three sites. They ran `publish` (with `--stage`, `--base`, `--delete`, `--copies` and `--wait`),
  `activate` with selectors, `rollback`, `limit`, `pause` and `clear-halt`. Some runs added `trackers add` and `remove`, and releases whose hook fails.
  Releases were 6 MB of bf16 weights and their fine-tuned successors. Some publishers were killed; others were stopped repeatedly, which makes them stream.
- **Faults:** every 2 to 5 s a SIGKILL, SIGTERM, SIGSTOP, empty disk or restored disk, on a few nodes, a site or all trackers; or a silent partition,
  one in five of them one-way. Three runs also stopped or restored three quarters of the nodes at once.
- **Record:** each command's start, end and JSON result; every history that `releases` printed; hook runs; and each value of `current`,
  polled every 15 ms, with the hash of its tree. Each command had its own host name, so each record names the command that wrote it.

| Promise | Check |
|---|---|
| P1, P5 | Every tree behind `current` equals its source, also after a crash. `verify` passes at the end. |
| P3 | After a crash in mid-download, a server fetches no more than its last `verified_bytes` left missing. |
| P4 | A server's switches ascend in the history, and a command selected each. An emptied server activates nothing below what it ran. |
| P6 | With the origins gone and all servers but one emptied, the fleet ends on the release. |
| Exit code 0 is never undone | The command has one record, or changed nothing in a state that existed while it ran. No position has two records, and their order agrees with real time. |
| A failure is truthful | `nothing was changed` leaves no record, a refused `activate` had a cause, and a failure takes at most 15 s. |
| The later publication wins | None commits after a publication or rollback that began once it had hashed its source. |
| `--wait` | Every selected server had the release, and had finished its hook, before the command returned. |
| Progress | After the faults, commands work and every server reaches the state that a replay of the history gives. |

P2 was not checked directly: no node sent or stored corrupt pieces.

Three builds with deliberate defects tested the checker. It reported an altered file, an early `--wait`, a switch of a server that was no canary,
and commits without a majority. It missed a disabled reservation and a disabled position check in one run, and reported both once the clients ran faster.

## Counts

All are measured. Runs had 60 to 240 s of faults. The machines were 20, 50 and 80 ms apart.

| | One machine, before the fixes | One machine, during and after them | 30 virtual machines |
|---|---|---|---|
| Runs | 6 | 11 | 3 |
| Commands that change the fleet | 644 | 1,613 | 300 |
| Publications confirmed; with deltas; with `--base` | 170; 80; 47 | 406; 196; 112 | 87; 44; 26 |
| Drafts that nodes opened | 303 | 551 | 431 |
| Switches; successful waits | 2,382; 66 | 5,052; 142 | 2,212; 34 |
| Kills and terminations; pauses | 200; 53 | 594; 193 | 74; 42 |
| Disks emptied or restored: trackers; others | 66; 119 | 105; 345 | 13; 64 |
| Partitions | 40 | 92 | 13 |
| Power losses, of 1 to 14 machines each | 0 | 0 | 29 |
| Wrong trees, steps backwards, early waits | 0 | 0 | 0 |

All 22 downloads that a power loss interrupted kept their verified bytes. Three runs on one machine followed the last fix; none on the virtual machines did.
In the third run there, one operator's log was lost, so its 33 commands were checked only through their records, and its releases only for equality across servers.

## Findings

| Fault | Fix | Test |
|---|---|---|
| With every tracker and origin emptied and no server reachable, a command formed a second group and returned 0. The recovery then discarded it. This was a documented limit, found by reading. | A command that commits leaves a marker in its credentials directory. With it, no group forms while no server has registered. | `TestEmptiedTrackersAreNotTakenForANewFleet` |
| Trackers that had lost their disks copied the history of one node, gaps included. `releases` lacked 28 of 71 records in one run, and 40 of 102 in another. | While there is a gap, a tracker asks up to 8 more nodes. Both runs then lacked none. | `TestEmptyTrackerMergesPartialHistories` |
| A `pause` without a majority failed after 18 s. A conflict had restarted its timeout. | The timeout counts from the submission that conflicted. | `TestLateConflictDoesNotExtendTheCommandTimeout` |
| A tracker marked a reloading server without a session as failed, in answer to that server's own request. The server contradicted it, and the two looped: up to 1,548 warnings in a run. | The caller is never silent. At most 10 warnings in a run remain. | `TestTrackerNeverTakesItsCallerForSilent` |

The marker has a cost: credentials that are reused for a new fleet without servers get a refusal. Refusing whenever the marker exists would also cover
a fleet of which only emptied servers answer, but would refuse every reuse. Having the operator supply its last record was rejected without a trial:
a stale one would resume the old group on a second history.

## Limits that remain

- **A command that few servers have stored depends on the trackers' disks.** In one run a sole tracker committed reservations while it was cut off from
  every server, and was then emptied. A publisher resubmitted one, and commands failed with `two histories` until the tracker restarted. A `pause` in its place would have
  returned 0 and been lost. Failing such commands would forbid a rollback while most servers are down.
- **The marker protects only a directory that has committed before,** and is writable or was copied with it.
- **A server may activate a superseded release,** if it is cut off or the newer record is on few servers. This happened in 3 runs, always forwards.
- **History is only as complete as the nodes' disks.** Five later runs lacked 1 to 19 old entries; later records built on them. The three that were traced were on no disk.
  In one run a missing entry left an `activate` and five switches unexplained; the tracker's log had the record.
- **`--base` fails if the chosen origin lacks the base,** without trying another origin. It changes nothing.
- One run did not converge: after a `rollback`, both origins and most servers lost their disks within 3 s, and no node had the release. `status` said so.

## The use of Raft

`core/consensus` was read against the source of `go.etcd.io/raft/v3` 3.7.0: asynchronous storage writes, read indexes, snapshots and joint configurations.
No broken assumption was found. The library requires that a voter forgets nothing. That holds, because a voter ID ends with its process, and the log is only in memory.

Safety across restarts therefore rests on the project's own formation rules, not on the library. They take a block-level snapshot for an intact disk and then rely on the servers.
By reading, a record that few servers have is thus lost if one of its two trackers is restored that way while the other is absent. The runs restored disks by copying files, which a tracker detects.
