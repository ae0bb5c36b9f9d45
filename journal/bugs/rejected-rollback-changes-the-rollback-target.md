# A rejected rollback changes the rollback target

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The cut-off side of a fork ran `rollback v1`. The other published v3, which succeeded, and v4, which failed. After `trackers recover --release v4`, `releases v4` gave the rollback target v1 instead of v3, and listed v4's first rollout as `rolled_back`.

**Cause.** `listActivated` sorts the rollouts of both histories by position, so the rejected rollback seems to withdraw v3.

**State.** Open; no fix was tried. The rejected rollouts come both from the merged record and from the stored records of that side, so both would have to be filtered.

**Test.** `TestRollbackTargetIgnoresARollbackThatARecoveryRejected`, an expected failure.
