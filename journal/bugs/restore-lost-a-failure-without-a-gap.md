# A restored tracker lost a failure without a gap

**Found by.** A model, as an independent tester.

**How it showed.** A tracker restored from a backup omitted `server_failed` and the halt, and `events` had no `gap`.

**Cause.** A gap needed a restored command that names a release, or one during a rollout.

**Fix.** A restored `retry-hook` or `clear-halt` causes a gap too. Without such a command this is **open**, and no fix was attempted: the recorder cannot distinguish that restore from a restart.

**Cost and limits.** A restored `retry-hook` causes a gap even if no event is lost.

**Tests.** `TestGapFollowsARestoredCommandThatEndsAFailure`. `TestGapFollowsARestoreThatLosesNoCommand` is an expected failure, which shows the cause, not a real restore.
