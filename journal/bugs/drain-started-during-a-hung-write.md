# A drain started during a hung write, and a restart never ended it

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** A server drained 30 s after its disk hung. After a `pause` and a restart of its agent, it stayed drained, and `status` showed nothing. A second tester showed the same with an aborted ext4 journal.

**Cause.** Since [a hung write times out](hung-disk-kept-a-slot.md), the drain started although its start was not stored.

**Fix.** A drain waits for a write that hangs or fails, as a switch does. With a grant, it fails after a minute and frees its slot. That includes a write that fails for lack of space in spite of the reserve, except before the switch to a rollback: a restarted server repeats that activation even during a pause, which ends the drain.

**Regression.** A second tester found that a drain which timed out before its start still counted, so the activation hook reloaded a server that was in service. The result now restores the earlier `IsDrained`. A third found the same after a `pause` during a shorter stall, which cancelled the drain between its write and its start. A drain now counts exactly if its process has started.
That tester also found that a repeated hook whose drain had timed out began again at once under its old grant, and so ran beside the next server of the rack. It now counts as failed, and waits for `retry-hook`.

**Cost.** The reload of a server with a drain waits for its disk, and fails on one that stays too full for the reserve.

**Open.** A later rerun of the third tester's script failed in 2 of 5 runs on a busy machine. The probable cause is that the activator starts the drain before it reads the `pause` that arrived during the write.
If the process starts before its cancellation, it counts, and the activation hook reloads the old release. No further fix was attempted. `TestDrainWhoseGrantEndsDuringItsWriteIsNotAttempted` is an expected failure.

**Tests.** `TestNoDrainStartsWhileItsWriteHangs`, `TestNoDrainStartsAfterItsWriteHasFailed`, `TestDrainThatHasNotStartedNeedsNoUndrain`, `TestDrainThatIsCancelledAfterItsWriteNeedsAnUndrainOnlyIfItHasStarted`, `TestSkippedDrainKeepsAnEarlierOne`, `TestRepetitionWhoseDrainFailsBeforeItsStartWaitsForARetry`. The full disk was found by reading, and is tested only with an injected error.
