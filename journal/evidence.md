# Advancing on evidence

## Problem

The controller kept its state in memory, so it might have forgotten anything, and it inferred why a server was absent.
An entry had 7 phases, 4 presences and 12 flags, and servers stored clean exits, restores, cordons and a backup of the controller's failures.
`core/rollout` had 283 boolean operators per 1,000 lines. A model's review traced 38 of 200 sampled bugs, and 11 known issues, to that inference and to the agents' chains of fallbacks.
Recorded histories, also by a model, showed the result in plain use: a rollback took twice a rack's limit out of service, a failed `deploy` spread by itself, and one clean reboot rolled a good plan back.
The old design is in commit `c0ddc4a6`, and [rollout-controller.md](rollout-controller.md) describes it.

## Design

[docs/activation.md](../docs/activation.md) has the rules. An entry has one phase, and one table moves it. Halts, steps and grants are three separate stages.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a crash? | A new boot ID, unless the trackers have heard the agent's shutdown | A marker on the server's disk, which a restore erases or forges |
| Who times the bake? | The trackers, from reports. The agent's `healthy_period_id` changes with every interruption. | A duration from the agent: a paused process would count time without checks. The trackers alone: they miss an unhealthy period behind a partition. |
| From when does `--progress-timeout` count? | The grant, or the last healthy report | Only the grant: in a long bake, any later reconnection would fail the plan. |
| Its default | 30 minutes, above two default hook timeouts | None: a preempted ephemeral canary would block `deploy` for good, even with `--max-failures`. |
| A server that is down before its turn | It needs one baked server in its place, as before | Waiting for it: among 480 servers one is always down. A count fixed at the step's start: a scale-in would stall the plan. |
| When does a halt end? | It is derived anew only when the number of failures falls, which only a command causes | Deriving it in each pass: joining servers ended a halt by a majority. |
| Failures at an earlier position of a release | Copied once, when the rollout starts | Looked up through a chain of rollouts at every use |
| Lost state | Unfinished rollouts halt, and do not roll back | Restoring failures from servers, 600 lines. One position remains: a server reports the last success, or every finished plan would halt. |
| A dead server's slot | Held; a release that it has not heard of keeps one slot | Freed at once: 3 of 8 out of service. Always held: in a rack of 4, a dead server would block the rollback. |
| A dead server's slot against another channel | Held while its rollout runs, except against a rollback | One slot for any other release: a cut-off server in its hook and a second channel took 2 of 4 out of service. Held for good: a later success in its own channel would leave the other blocked. |
| The limit among a channel's subscribers | Checked for every channel of the server, at any grant | Only for the grant's channel: another channel's drains took all subscribers of a small one. |
| A silent server under `--max-failures` | The step passes if it would with every silent server failed | Waiting 30 minutes for a timeout whose result the plan then tolerates |
| Ephemeral servers that leave in their hooks | After two, and before any load, no other starts | A failure: a scale-in of two among the first servers of 12 racks would roll a good plan back. Nothing: a release that gets its pods evicted took 8 of 8. |
| Two channels on one server | One slot, and a lock on the server for hooks with a drain | One grant at a time: reverts and undrains have no grant, so they would still overlap. |
| A failed server | It takes a slot only while it has another release to activate. Halts bound the number of failed ones. | Always: one tolerated failure would block a rack of 4. |

## Results

Measured on one 32-core machine under a load of 80 to 160. The first column is from the recorded histories of `c0ddc4a6`; the second is one run each of the same scripts, with 8 servers.

| Case | Before | After |
|---|---|---|
| Servers out of service in a rollback, with a limit of 2 | 4 | 2 |
| The same for two channels at once | 4 | 2 |
| A good plan with a clean reboot, a killed agent, a late cordon, a scale-in, a shared service, or a site link that is down for 70 s | Fails in each case | Succeeds in each |
| Servers that switch after `clear-halt` and `uncordon` of a dead canary | 7 of 7 | 0 |
| One pass over 10,000 requests (`BenchmarkNewEntry`, alternating, three runs each) | 61 to 65 ms | 40 to 49 ms |
| Lines of the two state machines | 4,786 | 3,600 |
| `&&` and `\|\|` per 1,000 lines: controller, agent | 225, 175 | 120, 150 |

With 16 servers and hooks of 0.2 s, old and new alternately, in seconds: `publish` 10.3, 9.7, 9.8 and 9.9, 9.7, 9.9; `deploy` 13.2, 13.1, 13.4 and 13.1, 13.1, 13.1; `rollback` 2.0, 1.9, 1.9 and 2.1, 1.9, 1.9.

The aim of 2,000 lines is missed: with later fixes there are 3,640, of which 2,770 are code. Each candidate for deletion carries a guarantee.

| Part | Lines | Why it stays |
|---|---|---|
| Encoding and migration | 360 | Stored states of released versions |
| `selection.go`, `variant.go`, `pinned.go` | 300 | Canaries, missed rollbacks, variants and streams of releases |
| `agentstate/report.go` | 120 | The reasons that `status` prints |
| `agentstate/drain.go` | 50 | The host's lock orders hooks, but cannot end the drain of a channel without a release. |
| `linked.go` | 40 | A disk whose `current` is newer than its state must not go back. |
| `moves.go` | 40 | A signed record of a released version can have moves, and no migration can sign another. Without them, a canary goes back at the upgrade. |

Each seeded test of `test/control` passes with 300 seeds, including that with two channels.

## Wrong guesses

- **Dropping the entries at the success.** It made the state small, but a restored, cordoned server then ran the hook of its old release (`TestRestoreRunsNoHookOfAReplacedRelease`). They now stay unchanged, so the success is a small log entry anyway.
- **An empty state beside a published release is a lost one.** A new fleet's first `publish` can commit before the controller's first pass, and nearly every simulated fleet then started halted. A tracker now decides by the first record that it sees.
- **A retry on an absent server is a failure again.** Seed 70 of the simulation found the halt ending at that server's return, without a command. A retry now waits like any silence.
- **An interrupted hook needs no stored flag.** A hook that kills its agent then repeats during a `pause`, and keeps the server from downloading the fix. With a flag alone, a recorded history did not converge: three agents died in that hook at every start. The third death in a row now fails the hook.
- **Only a grant makes an absent server count.** A model's recorded history cut off two servers whose drains a rollback had cancelled, and 4 of 8 were out of service. The last report now counts too.
- **A server with a grant in one channel needs no slot in another.** Two of 300 simulated histories with two channels gave it that grant for a rollback, in the slot of an absent server. The other channel's release then used the same exception.
- **A success tolerates every failure so far.** It also exempted those that a cordon had only hidden, so `uncordon` restored no halt.
- **A hook's timeout is wall time.** The same tester suspended an agent for 9 s during a 2 s hook, and the plan rolled back. A timeout now counts only the time in which the agent runs.

## Costs

CHANGELOG.md lists what users lose. In addition:

- A reboot whose shutdown no running tracker has heard counts as a crash.
- A release that makes ephemeral servers exit cleanly after their hooks looks like a scale-in. It passes no step, but `publish` does not halt.
- `publish` still has no bake, which would slow every rollout.

## Replaced tests

These demanded behavior that was removed. Another model has checked the replacements. It found the real-process ones as strict, and eight rules without a test, which `rules_test.go` in package `rollout` now has.

| Removed or changed | Demanded | Now |
|---|---|---|
| The scenarios of `test/control` | Failure backups, clean exits, lost disks, moved halts, counts of replacements | `plan_test.go`, `publish_test.go`, and four seeded tests with the invariants of `invariants_test.go` |
| `TestReleaseThatKillsItsServersAfterTheHookHasFailed`, `TestReportShowsAFailureThatFollowsTheLastHook`, `TestNoCommandExcusesTheCrashOfMostServers`, `TestReturningServersResolveASignedUnknownOutcome` | Silence after a success changes the outcome | Removed. `TestReleaseThatKillsItsServersDuringTheBakeHasFailed` covers crashes before it. |
| That test, `TestNoCommandMakesAReleaseGoodThatCrashedMostServers`, `TestCanariesThatCrashedAndRebootedRefuseThePromotion`, `TestServerRevertsFromReleaseThatCrashedIt`, `TestChownAfterACrashDuringTheHookKeepsTheRevert`, `TestFailuresInTwoRacksHaltTheFleet` | A killed agent is a crash | The same assertions with a new boot ID. `TestRestartOfTheCanaryFailsNoPlan` is the converse. |
| `TestReleaseThatCrashesItsHostsHaltsTheRack`, `TestClearHaltContinuesTheRolloutWithoutTheFailedServers`, `TestMaxUnavailableNeverExcusesServerThatDiedInItsHook`, `TestPauseWithholdsACrashedHook` | Silence is a failure | The others wait for the slot, and no further server switches. |
| `TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer` | Servers restore the failures | The rollout is halted until `clear-halt`. |
| `TestHaltAndHungHookAffectOnlyTheirChannel` | Each channel has its own slots | The rack has a second slot. |
| `TestRollbackRunsTheHookAfterTheWholeFleetIsRestored`, `TestRevertedServerWithoutItsStateDoesNotRetry` | A restore repeats the hook | The first is removed. The second requires that no hook runs. |
| `TestReleaseThatDegradesDuringTheBakeStopsAtItsStepAndRollsBack` | The error has the output of the failed check, which viewers could read too | It names the failed health check, and the agent's log has the output. |
| Unit tests of faults, unproven disks, chains of fallbacks, retries after a repair and survival | Those mechanisms | `TestGrantNamesItsFallback`, `TestEarlierDiskLoadsNothingBelowTheLoggedRelease`, `TestServiceHasTheHookTimeoutToLoad` |

These reproductions demand behavior that the design excludes. The author of the controller's later fixes wrote their replacements.

| Script | Demanded | Why not | Now |
|---|---|---|---|
| `default_blocks_good_release.py dead-server` | `publish --wait` exits with 0 beside a dead server | Silence only waits, and 0 means that every server runs the release. The others get it at once, and `--max-unavailable` or `deploy` succeeds. | `TestDeadServerDelaysOnlyTheWaitForItself` |
| The same, `broken-server` | A plan succeeds although a hook fails | A failed hook is a failure, and the default tolerates none. One `cordon` or `--max-failures 1` finishes the plan. | `TestBrokenServerHaltsOnlyAPlanThatToleratesNoFailure` |
| The same, `no-tracker` | Hooks run while the sole tracker is down | Grants wait for it, by the fault table. | `TestGrantsWaitForTheSoleTrackerAndResumeWithoutACommand` |
| `late_failure_reaches_every_server.py` | `publish` spares half of the fleet from a failure 25 s after the hook | Any fixed bake slows every rollout, and misses a later failure. It stays a known issue. | Its `--control`, and `TestReleaseThatDegradesDuringTheBakeStopsAtItsStepAndRollsBack` |
| `TestStreamOfPlansStarvesNoServer` in package `supersession` | Servers pin a release with a plan | [The command waits instead.](frequent-releases.md#plans) | The test of that name with real processes |
