# Audit of the handover, the queue of deployments and the survey

## Problem

After [the previous audit](audit-durable-log.md), voters learned to hand over and to vote without an inbound connection, `deploy` gained a queue, the record kept more rollbacks, and the survey and the piece links changed.
A model that had written none of it checked the real binary against that audit's promises and these, and reviewed the replaced tests.

1. Commands work again as each row of [Restarts and lost disks](../docs/trackers.md#restarts-and-lost-disks) says. No confirmed command is lost, and no read is stale without a warning.
2. `--wait` awaits every server that has activated a release, also after its tracker is cut off or emptied.
3. A waiting `deploy` ends no pinned plan, is ended by a rollback or a later release, and reports its own outcome.
4. A cordoned server follows a rollback that it has missed, however many have followed.
5. `status` contradicts no correct label.
6. Lost, damaged and reset packets cause no wrong byte.

## Method

The scripts and the checker of the previous audit, which are not in the repository, ran unchanged processes in network namespaces on 11 shared cores, at loads of 30 to 860. So no duration here is a benchmark.
At most two faults were concurrent, apart from outages of every host. One disk was emptied or restored at a time.

| Workload | Histories | Content |
|---|---|---|
| Random clients and faults | 24 | As before, with streams of `deploy`, `--replace`, autoscaling, and partitions of 70 s |
| Faults of the current voters | 21 | 182 episodes on one to three trackers: stops, power losses, rolling reboots, pauses, partitions, block snapshots and empty disks. Clients raised a cap, read it, and ran rollbacks. |
| The queue of `deploy` | 25 | A failure, a rollback, an urgent fix, five waiting commands, an emptied origin, a tracker's restart |
| Absent servers | 15 | 37 missed rollbacks, joins behind one tracker, reboots behind a follower or a relay, scale-ins during hooks |
| The survey | 21 | One fault in each survey, on flat networks, unequal ports, and uplinks with a queue or a policer |
| Lossy paths | 8 | 3% loss, or one damaged or reset packet in 400; releases of 24 MB |
| Rows of the fault table, the upgrade, and earlier reproductions | 19 | Mostly with servers that only dial out |

| Measured, on commits from `f23261e7` to `e46fb83c`, and on two revisions of the log before they landed | Count |
|---|---|
| Histories; further runs whose script failed in its setup | 133; 11 |
| Commands; `limit`; `publish`; `deploy`; `rollback`; `pull` | 13,825; 7,327; 1,041; 439; 1,181; 1,120 |
| Changes of `current`; hooks | 8,505; 6,421 |
| SIGKILL; SIGTERM; SIGSTOP; changes of a partition | 361; 716; 55; 545 |
| Of those stops: reboots; emptied disks; restored disks | 487; 39; 70 |

No history had a wrong byte, a lost confirmed command, a second history, a switch to a release that a rollback had withdrawn (apart from finding 2), an unexplained skip of a bake, an exceeded rack limit or an early `--wait`.
The checker raised six alarms that were not counted as bugs. Two were a `rollout_succeeded` before a server's first release of the channel, and one a step that passed without a silent server that `--max-failures` tolerates; the manual states both.
One was a repeated hook, probably after a drain that was cancelled before its first log line. One was a read that took 25 s across three restarts of a sole tracker, and one a `publish` that ended 4.1 s after its `--timeout`.

The first survey histories proved nothing: their uplinks were so fast that the survey did not find a mislabeled control either. With uplinks of 20 Mbit it did, and finding 6 appeared.

## Findings

The random histories found none of them. Findings 1, 2, 3 and 5 came from cases that were written after reading the code or the manual.

| # | Trigger and effect | State |
|---|---|---|
| 1 | A plan fails and rolls back while a `deploy` waits. That one committed at once, so the failed command ended as `superseded`, not `activation_failed`. | Fixed in `ddb7882b`; the script passes |
| 5 | A stopped, cordoned server misses 37 rollbacks, and is ephemeral, or its sole tracker is emptied meanwhile. It kept the withdrawn release. | Fixed in `ddb7882b`; both scripts pass |
| 6 | Uplinks are policed by token buckets. The survey moved correctly labeled servers to other racks and sites in 7 of 34 surveys. | Fixed in `35d0c255`: none in 28, and the control is still found |
| 3 | A canary that reaches the trackers only through a relay restarts during its bake. It sought no relay again, so its step waited. | Fixed in `2e9ef555`; the script passes |
| 4 | One voter is down, a second stops cleanly, and the first returns after a reboot. Commands waited for the second, against the manual. | Fixed in `2e9ef555`; the script passes |
| 2 | A waiting `deploy` misses a rollback, and its release is staged again. It then deployed that release. | Gone since `e4240ce4`: a waiting command stages nothing, and the rollback ends its publication |

The scripts of findings 4 to 7 of the previous audit pass. For its finding 5, that covers a clean reboot; after a power loss the group still waits.

## Replaced tests

The review read the changes to tests from `575d27ee` to `c9ab66eb`, and the changes to the lab's scenarios since `c0ddc4a6`. It ran no mutations.

| Group | Verdict |
|---|---|
| [Reproductions](reproductions.md) that demand a removed behavior | Accepted. The replacement for a clean exit omits the path through a follower, which a script here covered. |
| Reproductions with a changed setup | Accepted: no check has changed. |
| Good releases, the stream of plans, hooks under finite limits, reselections | As strict, or stricter. |
| Jitter tolerance and windows | As strict. One tested a deleted rule, and one exact comparison now allows 2% of the budget. |
| Voters, silent trackers and resumed events | Accepted. `TestSwitchesWaitAfterAPowerLossThatMayBeARestore` asserts the opposite of the expected failure that it replaces, since two executions look alike there. A command that ends an unknown one has a test again. |
| The lab's `empty-disks`, `old-disks`, `trackers-down` and `trackers-restarted` | Accepted: the loss of most voters' disks now needs a recovery. Their limits are unchanged. |
| The lab's `combined` and `origin-lost` | Weaker, as the fault table is: one pauses no voter beside a dead tracker, and the other keeps the tracker's disk. |
| The piece links | Judged by [their table](piece-links.md#tests-that-were-replaced) only. A document may wait for one read, and the limit of unsent bytes has no test of its own. |
| Medians of seeds in `test/simulator` | Weaker: a median hides a bad outcome in a minority of seeds, such as 1.9 times the bound for a transit site that becomes slow. Several tests had also lost the ceiling of their worst run, which `9c3d6bd0` restores. [Their table](simulator-tests.md#replaced-tests) lists the smaller cases. |
| Slow transit sites and the hub's window | Expected failures at 1.2 and 7 GB became regular tests at 1.25 and 6 GB. Their ceilings are stricter, but they no longer demand the target. |
| Rules without a test of their gain | "Plain receivers yield" and "a blocked rack is bypassed" keep only their limits. |

## Not covered

Loss of unsynced writes, long round trips, networks with visible routers, releases above 24 MB, fleets above 25 servers, an origin that only dials out, recovery between two histories, and three concurrent faults.
