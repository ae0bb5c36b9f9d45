# A waiting release hid a failed hook

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A hook failed after a drain. While the next release baked elsewhere, or during a pause, that server was `staged`, and `status` named no failure.

**Cause.** The earlier failure was shown only if a halt withheld the next release, or that had no reason of its own.

**Fix.** The reason always includes a reported failure. A server whose hook has failed is `failed` while a halt, a step or a pause withholds its next release.

**Cost.** The alert for failed servers now lasts through such a wait.

**Tests.** `TestPlanStepHidesNoEarlierHookFailure`, `TestNextReleaseHidesNoEarlierHookFailure`.
