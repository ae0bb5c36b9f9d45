# A partitioned tracker made a rollback omit its reread

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** One of three trackers was cut off from the fleet, and answered the operator first. The rollback committed a release whose only copy was damaged.

**Cause.** `verifyRollbackCopies` used the first snapshot, in which the rollback's release was still active and so needed no reread.

**Fix.** If the first tracker cannot commit a record, the command merges the snapshots of all, and waits for one that can.

**Cost.** Up to 3 s more in that case. If only stale trackers answer within that time, the reread is still omitted, as in [a tracker's restart](rollback-omits-its-reread-during-a-tracker-restart.md).

**Test.** `TestRereadUsesTheOtherTrackersAfterAStaleSnapshot`, `TestRereadRequestsAnotherSnapshotAfterOneWithoutALeader`.
