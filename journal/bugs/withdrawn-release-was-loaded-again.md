# A server loaded a release again after a rollback had withdrawn it

**Found by.** A model, as a tester, with real processes.

**Symptom.** A canary of the fix had not finished `rollback v1`. Its hook failed, and it reverted to the withdrawn v2. Another server was down during the rollback and the next publication, and repeated the failed hook of v2 while it downloaded.

**Cause.** The record has the last rollback either as its active release or as `ReplacedRollback`. The revert read only the latter, and the restart only the server's target.

**Fix.** Both use `Channel.FindLastRollback`. A revert also follows a rollback that corrects a mistaken one.

**Cost.** Such a server runs no hook, and restores no lost symlink, until it has downloaded the next release.

**Tests.** `TestRevertOfACanaryFollowsTheActiveRollback`, `TestRestartRepeatsNoHookThatAReplacedRollbackHasWithdrawn`.

**Successors of deleted tests.** `TestRevertGoesToTheOneFallback`, `TestRevertedCanaryFollowsTheRollbackOfAPlan`
