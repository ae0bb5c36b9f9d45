# Audit of the durable log and of rollouts that advance on evidence

## Problem

[The log](durable-log.md), [the controller](evidence.md), [retention](retention-list.md) and [recovery](recovery-without-merging.md) were rewritten together, and several hundred tests went with the old code.
A model that had written none of it checked the real binary against these promises, and reviewed the replaced tests.

1. `current`, hooks and `pull` get only the published bytes. Servers go back only on a command, and activate no withdrawn release.
2. Each row of [the fault table](../docs/trackers.md#faults) holds. A confirmed command is never lost, a refused one has no effect, and a successful one ends earlier unknown ones.
3. A rack's limit counts the servers that are out of service, over all channels.
4. No step passes without an uninterrupted bake. A halt ends only by a command.
5. A pause, a clean reboot, a killed agent, a scale-in or a partition fails no good plan.
6. No retained release loses its last copy. A stream of releases starves no server.
7. The output of a hook reaches no viewer, event or webhook.
8. A stopped `c0ddc4a6` fleet upgrades with its state, and runs no hook.

## Method

Python scripts, which are not in the repository, ran unchanged processes in network namespaces on one machine with 32 cores, at loads of 20 to 500. So no duration here is a benchmark.
They recorded every command and its result, every stored record, every change of `current` with the hash of its tree, and every hook. The hooks' own log was the reference for what a service did.

A random history had one or three trackers, two origins, 13 or more servers, three channels, up to three concurrent operators, concurrent pulls, and at most two concurrent faults.
Only one disk was emptied or restored at a time. A reboot was a new boot ID, and for trackers and origins a new mount of an ext4 image.
After each round the fleet had to converge without a command, and every retained release was pulled.

The checker came from an earlier audit. Any fault of a server used to excuse a failure, a missing bake, and a switch behind a partition; stricter rules replaced those excuses.
One rule became weaker with its promise: a replaced release may be activated unless a rollback, a failure or a plan has withdrawn it. Under 71 mutations of recorded histories, 130 of the 136 rules failed, including every new one.

| Measured, on commits from `6becd53c` to `4db97274` | Count |
|---|---|
| Histories; with the durable log; rounds | 22; 15; 62 |
| Commands; `publish`; `deploy`; `rollback`; `pull` | 4,399; 562; 317; 205; 1,420 |
| Changes of `current`; hooks | 4,957; 5,534 |
| SIGKILL; SIGTERM; SIGSTOP; partitions | 154; 143; 69; 97 |
| Of those stops: reboots; emptied disks; restored disks | 92; 29; 9 |
| Evaluations of 131 rules | 222,546 |

No history had a wrong byte, a lost confirmed command, a second history, an activation of a withdrawn release, a skipped bake, a lost retained release or leaked hook output.
Four alarms were wrong expectations: a follower's certificate that `rotate-key` had revoked, the single copy of a variant that no server selects, and two ephemeral servers whose exit no tracker could have heard.
Twice, a server loaded its release a second time, which the guarantees permit. Once, `activate --skip-steps` had given the release a new position before its first health check. The other probably ended a drain that was cancelled before its first log line.

Scripts with one scenario each covered the rest: 33 runs of the fault table's rows, single faults in each phase of an activation, streams of releases, last copies on full servers, four pulls under one fault, and the upgrade.
The reproductions of the wrong answers of `c0ddc4a6` all passed. Three table runs failed because the script cut the power during a hook, which is a failure by design; they passed once it waited for the hook.

## Findings

The random histories found only 2, 8 and 9. Findings 3 and 6 came from reading the code, and were then reproduced.

| # | Trigger and effect | State |
|---|---|---|
| 3 | A rollback cancels two drains, and those servers are then cut off. They lost their slots, so 4 of 8 were out of service for 12 s. | Fixed in `5021b025`; the script passes |
| 1 | An agent is paused for longer than `--hook-timeout` during a hook that exits with 0. A good plan rolled back, in 3 of 3 attempts. | Fixed in `5021b025`; the script passes |
| 6 | Most servers are down during `publish`, and the origin is lost. The only holder restarts, and then the sole tracker's host reboots. No switch was confirmed in 70 s; if both restart together, the rollout finishes in 8 s. | [Fixed](durable-log.md#a-reboot-beside-an-absent-voter); the script passes |
| 5 | One of three trackers is down, and a second reboots cleanly. Commands wait for the first or a recovery, although the third has kept running. The reboot could be an old snapshot. | [Fixed](durable-log.md#a-reboot-beside-an-absent-voter); the script passes |
| 7 | A sole tracker can dial no server. The group then has two voters: without the origin, `rollback` fails, and without the tracker no server switches. | Fixed; both scripts pass |
| 4 | A `deploy` arrives every 3 s, and a download takes 8 s. No server activated for 60 s; with `publish`, each did at least every 18 s. | Open; the manual states it |
| 2 | On a flat network with some slow ports, the survey moved servers to another site, and `status` asked to correct their labels. | It recurred after `340b76e3` in 1 of 10 histories. [Fixed](labels.md#evidence-that-no-port-or-busy-host-can-produce) in `3014fa4b`. |
| 9 | Two channels roll out at once. Two of a rack's three subscribers of one channel ran its hooks together, although its limit was one; the rack's own limit held. By reading, `takeSlot` skips both limits for a server that has any grant. | Open; seen once, and a unit test confirms the cause |
| 8 | `rollout_succeeded` preceded by 2.5 s the activation on a reachable server that had no release of the channel yet. `--wait` awaited it. | Intended by the code; reported as missing from the manual |

## Replaced tests

The review compared `c0ddc4a6` with `7673c724`. It read the changed tests of `test/e2e` and `test/order`, and the new ones of `test/control` and of the fault table. It judged deleted tests mostly by their names and the journals.

| Group | Verdict |
|---|---|
| Crashes and halts in `test/e2e` | As strict: the same assertions with a new boot ID, and a converse for a killed agent. |
| Eviction, consent and last copies | As strict or stricter. Variants that might not fit now need an explicit deletion, which the changelog states. |
| Events | Stricter: a restored sole tracker must return every event, where a gap was accepted. |
| Witnesses and quorums | As strict as the fault table. `TestRecordOnNoServerSurvivesALostDisk` and `TestRollbackToAnIntactCopyThatCannotBeDialledNeedsNoOrigin` gained a voter, which reflects findings 5 and 7. |
| Live upgrades | As strict for a stopped fleet of each released version. |
| Recovery | As strict. The failure of `--release` for a plan that has rolled back had lost its assertion, which `047fdcb6` restores. |
| `TestCommandWithoutEffectEndsAnEarlierOneOfUnknownOutcome` | Loosened: the model of `TestRandomHistories` lets an unknown command take effect at any later time. One scripted run showed that the promise holds. |
| `test/control` | Loosened at first: 200 tests became 22. Twelve mutations of documented rules, applied in two groups, passed it and the unit tests; one let a step ignore baking servers. With `rules_test.go` (`080fe11b`), each of 16 mutations fails a test. |

## Not covered

Loss of unsynced writes, forged pieces, releases above 16 MB, long round trips, racks above 10 fixed servers, two trackers, recovery between two histories, upgrades from before `c0ddc4a6`, and three concurrent faults.
