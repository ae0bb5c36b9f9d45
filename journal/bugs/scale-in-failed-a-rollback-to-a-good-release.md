# A scale-in failed a rollback to a good release

**Found by.** A model, as an independent tester.

**How it showed.** A server got SIGTERM during its hook. `rollback --wait` blocked for a minute and failed.

**Cause.** An exit during an activation counted as a silence in every rollout.

**Fix.** In a rollback to a good release, an announced exit returns the grant.

**Cost and limits.** A server that is killed during that hook is still a failure.

**Test.** `TestExitDuringTheHookFailsNoRollbackToAGoodRelease`.
