# A repeated hook that waited for its turn ignored a rollback or a pause

**Found by.** A model, as a tester, with real processes.

**How it showed.** v3 crashed two hosts during their hooks. Both rebooted, and the second waited for the first one's repeated hook. It started its own 6 s after `rollback v1` or `pause` had exited with 0.

**Cause.** After the wait, the agent checked only that the release was intact.

**Fix.** It makes the whole decision again, with the newest record.

**Cost and limits.** None.

**Tests.** `TestPauseWithholdsACrashedHookThatWaitsForItsTurn` failed before the fix.
