# `clear-halt` excused later crashes of canaries

**Found by.** A model, as a tester, with real processes.

**How it showed.** Two canaries succeeded, a third failed, and `clear-halt` followed. The two then lost power within a minute of their hooks, and rebooted. `activate` promoted the release.

**Cause.** The probation marker kept the position of the last `clear-halt` from the time of the hook.

**Fix.** A running agent rewrites its marker when that position changes.

**Cost and limits.** One write. A canary that crashes before it receives the command is still excused.

**Tests.** `TestClearHaltExcusesNoLaterCrashOnProbation`.

**Successors of deleted tests.** `TestCrashIsAFailureOnlyDuringTheObservation`, `TestClearHaltExcusesOnlyEarlierFailures`
