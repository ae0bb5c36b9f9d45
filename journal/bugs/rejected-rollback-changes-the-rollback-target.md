# A rejected rollback changed the rollback target

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The cut-off side of a fork ran `rollback v1`. The other published v3, which succeeded, and v4, which failed. After `trackers recover --release v4`, `releases v4` gave the rollback target v1 instead of v3, and listed v4's first rollout as `rolled_back`.

**Cause.** `listActivated` sorts the rollouts of both histories by position, so the rejected rollback seems to withdraw v3.

The merge also took `rolled_back` from that side for the release that was active at the fork. And a rollback marked the canary release of the record just below its position, which may belong to the other history.

**Fix.** `findRejectedRollouts` derives from the stored records' ancestry which rollbacks a recovery has rejected. The outcome table omits them, and the releases that they withdrew on their own side only, which would otherwise become targets. The merge keeps the other side's good outcome against the `rolled_back` of a rejected rollback, but not against a failure. A rollback recalls the canaries of its own ancestor.

**Cost and limits.** No change of format. A release from before the fork [stayed a target](recovery-offered-a-withdrawn-target.md) at first. If the trackers lack every record of the other side, the rollback still counts. A good release of the rejected side remains a target, since most servers may run it.

**Tests.** `TestRejectedRollbackWithdrawsOnlyTheReleasesOfItsOwnHistory`, `TestRollbackTargetRespectsARollbackThatARecoveryKept`, `TestRollbackRecallsNoCanaryOfAnotherHistory`, `TestRecoveryTakesNoOutcomeFromARejectedRollback`.
