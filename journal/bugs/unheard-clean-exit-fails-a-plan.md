# A clean exit that no tracker hears fails a plan (open)

**Found by.** A model, as an independent tester.

**How it showed.** A healthy server of the current step got SIGTERM while the sole tracker was down. The plan rolled back after a minute.

**Cause.** Only a tracker's session records an exit, so this one looks like a crash.

**Why it stays open.** Ignoring a silence that begins during the trackers' outage would let a release that crashes its hosts pass. So would a notice of the exit that rack peers deliver later. These two histories leave the same notice:

1. The agent exits for good during the outage.
2. The agent restarts during the outage, as for an upgrade, and the release then crashes its host. The new process has reached no tracker, and not every holder of the notice.

The second fails the plan today (`TestCrashAfterAnUnheardRestartFailsAPlan`), and would pass with the notice. Its withdrawal at the next start narrows that case, but cannot exclude it. The notice was rejected on paper: a good plan that rolls back is the safer error.

**Cost and limits.** Three trackers or `--max-failures` avoid it.

**Test.** The expected failure `TestCleanExitThatNoTrackerHearsFailsNoGoodPlan`.
