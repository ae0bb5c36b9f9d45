# A canary that had reverted missed its plan's rollback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A server reverted from a staged fix to the plan's release, and stayed there when the plan rolled back.

**Cause.** The rollback's position is below that of the failed fix, and a server goes to nothing below its failure.

**Fix.** The agent drops that failure when a plan rolls back from its current release. The controller's entry keeps blocking the fix.

**Cost and limits.** None.

**Tests.** `TestRevertedCanaryFollowsTheRollbackOfAPlan`.
