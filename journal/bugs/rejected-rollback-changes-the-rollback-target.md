# A rejected rollback changes the rollback target

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The cut-off side of a fork ran `rollback v1`. The other published v3, which succeeded, and v4, which failed. After `trackers recover --release v4`, `releases v4` gave the rollback target v1 instead of v3, and listed v4's first rollout as `rolled_back`.

**Cause.** `listActivated` sorts the rollouts of both histories by position, so the rejected rollback seems to withdraw v3.

**State.** Open. The merged record omits the rejected rollback, but `listActivated` also finds it in the stored records of that side. No fix of that was tried.

**Test.** `TestRollbackTargetIgnoresARollbackThatARecoveryRejected`, an expected failure.
