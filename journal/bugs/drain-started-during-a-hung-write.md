# A drain started during a hung write, and a restart never ended it

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** A server drained 30 s after its disk hung. After a `pause` and a restart of its agent, it stayed drained, and `status` showed nothing. A second tester showed the same with an aborted ext4 journal.

**Cause.** Since [a hung write times out](hung-disk-kept-a-slot.md), the drain started although its start was not stored.

**Fix.** A drain waits for a write that hangs or fails, as a switch does. With a grant, it fails after a minute and frees its slot.

**Regression.** A second tester found that a drain which timed out before its start still counted, so the activation hook reloaded a server that was in service. The result now restores the earlier `IsDrained`.

**Cost and limits.** The reload of a server with a drain waits for its disk. By reading, a write that fails for lack of space in spite of the reserve still lets the drain start unstored.

**Tests.** `TestNoDrainStartsWhileItsWriteHangs`, `TestNoDrainStartsAfterItsWriteHasFailedUnlessTheDiskIsFull`, `TestDrainThatHasNotStartedNeedsNoUndrain`, `TestSkippedDrainKeepsAnEarlierOne`.
