# Killed trackers with intact disks log a false gap

**Found by.** A model, as an independent tester.

**How it showed.** Every tracker was killed while a `rollback` committed, and `events` gained a `gap`.

**Cause.** Probably `isRestored`, which takes a record that was only pending at the start for a restored one.

**Fix.** None; this is **open**, and no fix was attempted. The recorder does not know what was pending, and excusing every single command would hide a restore.

**Cost and limits.** No event is lost.

**Tests.** `TestCrashOfEveryTrackerDuringACommitCausesNoGap` is an expected failure. It shows the decision, not the crash.
