# A restart of most trackers logs a false gap

**Found by.** A model, as an independent tester.

**How it showed.** Trackers restarted while a canary rollout had no result, and `events` gained a permanent `gap`.

**Cause.** From reading the code: a new leader takes two commands without events for a restore, without waiting for the member that has them.

**Fix.** None; this is **open**, and no fix was attempted. A leader that waited for every member would log nothing while one is down.

**Cost and limits.** No event is lost.

**Tests.** `TestRestartWithTwoStoredCommandsWithoutEventsCausesNoGap` is an expected failure. It shows the decision, not the restart.
