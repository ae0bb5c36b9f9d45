# A plan returned to its first step after the loss of the tracker's disk

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** It stalled there if that step's server had been retired, and rolled back if that server was a tolerated failure.

**Cause.** The step was not derived from the reports.

**Fix.** A server that an earlier cluster has granted shows that its step was reached. While servers are unheard, a failure within `--max-failures` only suspends the plan.

**Cost and limits.** The current step bakes again. A relabeled server can end one bake early, but the plan stops at any step that has evidently not begun.

**Tests.** `TestPlanKeepsItsStepAfterTheTrackersLoseTheirDisks`.
