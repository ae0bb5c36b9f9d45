# A recovery offered a withdrawn release as the rollback target

**Found by.** A model, as an independent tester.

**How it showed.** A cut-off side rolled back from v2. After a recovery selected the other side's v3, which had failed, `rollback_target` was v2.

**Cause.** A [rejected rollback](rejected-rollback-changes-the-rollback-target.md) withdrew only the releases that no other history had.

**Fix.** It withdraws every release that it withdrew in its own history.

**Cost and limits.** The target may be older, or absent.

**Tests.** `TestRejectedRollbackWithdrawsOnlyTheReleasesOfItsOwnHistory`.
