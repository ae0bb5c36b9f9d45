# A snapshot from during a hook reverted a good release

**Found by.** A model, as an independent tester.

**How it showed.** A block device was copied during a hook that then succeeded. Restored from that copy, the server reverted.

**Cause.** The disk shows a running hook after both a crash and such a restore.

**Fix.** The agent applies that crash only once the controller has answered. If the controller saw the hook succeed, the disk counts as restored.

**Cost.** After a crash in a hook, the revert waits for the trackers' leader. If the trackers have lost their disks, no node can tell the two apart. The event then counts against the release, and the server repeats the hook instead of reverting. A real crash therefore happens twice before the revert.

**Tests.** `TestSnapshotDuringAHookIsNoCrash`, `TestSnapshotDuringAHookIsNoCrashAfterTheTrackersAreEmptied`, `TestCrashInAHookRevertsAfterTheTrackersAreEmptied`.
