# A clean exit that no tracker hears fails a plan (open)

**Found by.** A model, as an independent tester.

**How it showed.** A healthy server of the current step got SIGTERM while the sole tracker was down. The plan rolled back after a minute.

**Cause.** Only a tracker's session records an exit, so this one looks like a crash.

**Fix.** None. Ignoring a silence that begins during the trackers' outage would let a release that crashes its hosts pass. Announcing the exit to rack peers needs a protocol change, which was not attempted.

**Cost and limits.** Three trackers or `--max-failures` avoid it.

**Test.** The expected failure `TestCleanExitThatNoTrackerHearsFailsNoGoodPlan`.
