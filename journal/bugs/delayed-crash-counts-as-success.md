# A release that killed every host after its hook was listed as succeeded

**Found by.** A model, as a tester, with real processes.

**Symptom.** Hooks took 1 s, and each host died 8 s later. All 40 died, and both `--wait` and `releases` said `succeeded`.

**Cause.** Only rack peers that were still waiting noticed silence after a hook.

**Fix.** In part. A server reports for a minute that its hook is recent. If most servers, and at least two, go silent in that minute without a clean exit, the release has failed until they report again. It is then no rollback target, and cannot be promoted from its canaries. In a rack of 10 or more, the second half waits until one server has outlived its hook by 0.5 s per server, so 20 s in a rack of 40. A crash within that time halts the rack and fails the wait. The first version took any old success for a survivor, and a tester passed it with a dead canary; the server must now answer, and a restart starts its time again. One that exited cleanly delays no other.

**Still open.** A later crash. Until it happens, the release behaves exactly like a good one, which must finish in bounded time; so no delay excludes every crash. Hosts that [crash once and then stay up](reboots-ended-halt.md) are a separate case.

**Cost.** A power loss of most servers within that minute looks the same. In virtual time, a good release with a hook of 5 s takes 35 s instead of 25 s in a rack of 40. With hooks of 10 s or more, the wait overlaps them.

**Rejected.** By reasoning: a delay directly after the first hook of each rack. It would overlap no other hook, and so delay every urgent fix in full. A hook can wait as long as its service needs. Signing such a failure into the record was tried: a tester made a network outage discredit a good release for good, so it is signed as `unknown`. That yields once most servers report that the process which ran the hook still lives.

**Tests.** `TestCleanlyStoppedServersDoNotProlongTheSoakTime`, `TestOnlyASurvivorEndsTheSoakTime`, `TestCrashWithinTheSoakTimeSparesHalfOfTheRack`, `TestReleaseThatKillsItsServersAfterTheHookHasFailed`, `TestUnknownOutcomeYieldsToServersThatHaveNotCrashed`; `TestReleaseThatCrashesHostsLateSparesMostOfTheRack` is expected to fail.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. `deploy --bake` sets the observation time (`TestBakeCoversALateCrash`). That entry shows why no system can cover a later crash. `TestReleaseThatKillsItsServersDuringTheBakeHasFailed` covers a crash during a bake with real processes.

The controller's first version made every success final, which brought this bug back under `publish`. It now keeps observing for a minute, and `fleetstatus/survival.go` applies the earlier rule. Its entries cannot resolve a signed `unknown`: they end when a server takes the next release, whether it was frozen or had crashed. So servers report survival as before, and a release without that proof is skipped once they have returned (`TestReturningServersResolveASignedUnknownOutcome`).

**Successors of deleted tests.** `TestSoakTimeSparesHalfOfTheAvailableServers`, `TestHaltOutlastsHostsThatCrashOnceAndStayUp`, `TestCleanExitIsAFailureOnlyDuringTheHook`
