# `rollback --from` trusted a partitioned tracker

**Found by.** A model, as an independent tester.

**How it showed.** One tracker was cut off while a server joined and became the canary of v3. `rollback v1 --from v2` then withdrew v3.

**Cause.** The command read only the first tracker that answered, and took a server that it lacked for one that had left.

**Fix.** It merges the snapshots of the trackers, and waits for one that can commit. Without such a tracker, the record alone decides.

**Regression.** The merged snapshot kept a removed canary that only the partitioned tracker listed, so a later tester's rollback was refused. An unreachable server that is removed no longer counts. That first trusted every tracker's removals, and two testers showed that an outdated one then hid a canary that had returned. If a tracker with a leader answers, only such trackers' removals count (`TestRemovalsOfAPartitionedTrackerCountOnlyWithoutALeader`).

**Cost.** None is known.

**Tests.** The cases "tracker is partitioned" and "canary was removed" of `TestRollbackFromAReleaseWithdrawsNoLaterOne`.
