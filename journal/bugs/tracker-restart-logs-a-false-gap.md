# A restart of most trackers logged a false gap

**Found by.** A model, as an independent tester.

**How it showed.** Trackers restarted while a canary rollout had no result, and `events` gained a permanent `gap`.

**Cause.** A new leader took two commands without events for a restore.

**Fix.** That of [killed trackers](killed-trackers-log-a-false-gap.md): the number of commands no longer matters.

**Tests.** `TestRestartWithTwoStoredCommandsWithoutEventsCausesNoGap` was an expected failure. Real processes logged no gap in 23 rounds of restarts.
