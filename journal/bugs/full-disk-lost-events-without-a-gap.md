# A restart with a full disk lost events without a gap

**Found by.** A model, as an independent tester.

**How it showed.** A sole tracker served the events of several rollouts from memory, since its disk was full. After a restart they were gone, and no `gap` appeared.

**Cause.** The checkpoint that the nodes store advanced only with a successful write.

**Fix.** A failed write advances it too.

**Cost and limits.** If a tracker with a full disk restarts while the only other one with an event is down, the `gap` stays after that one returns. A write that hangs advances no checkpoint.

**Test.** `TestRestartAfterAFailedSaveRecordsAGap`.
