# Killed trackers with intact disks logged a false gap

**Found by.** A model, as an independent tester.

**How it showed.** Every tracker was killed while a `rollback` committed, and `events` gained a `gap`.

**Cause.** The recorder inferred a restore from the commands that lacked events, and a record that was only pending at the start looked like a restored one.

**Fix.** Such commands cause a gap only on a tracker whose log is empty, or whose directory is from a backup. A [checkpoint on the nodes](restore-lost-a-failure-without-a-gap.md) reveals every other loss.

**Tests.** `TestCrashOfEveryTrackerDuringACommitCausesNoGap` was an expected failure. Real processes logged no gap in 40 such kills, of one tracker and of three.
