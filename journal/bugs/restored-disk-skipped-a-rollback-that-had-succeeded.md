# A restored disk reverted to a withdrawn release that its service had left

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A rollback failed on a server, its disk was backed up, and `retry-hook` then loaded the rollback. After a restore, a failed release made the server revert to the withdrawn release.

**Cause.** [The stored decision to skip a rollback](second-failed-canary-after-a-failed-rollback-does-not-revert.md) was trusted on an outdated disk. That fix introduced the bug.

**Fix.** The decision ends once the controller has seen a release after the disk's last good one succeed there. On a restored disk, it also ends if the trackers have lost the results of such a release.

**Regression.** A second tester found that a server which had reverted below its last good release then distrusted its intact disk, and stayed on a failed release. `abandoned_position` now stores the success that it has left. A third found that `isLastResort` ignored that field, so such a server stayed down after a missed rollback to the abandoned release. Both now use `hasLoadedAfterLastGood`.

**Cost.** One optional field in the activation state. After both a restore and that loss, a server may revert to a rollback that has failed on it, and stay down until the next command.

**Tests.** `TestOutdatedDiskSkipsNoRollbackThatHasSucceededSince`, `TestServerThatHasRevertedBelowItsLastGoodReleaseTrustsItsDisk`, `TestServerThatHasRevertedBelowItsLastGoodReleaseReturnsToItAfterAMissedRollback`.
