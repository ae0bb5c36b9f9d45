# A waiting release hides a failed hook

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A hook failed after a drain. While the next release baked elsewhere, or during a pause, that server was `staged`, and `status` named no failure.

**Cause.** By reading, the earlier failure is shown only if a halt withholds the next release.

**Fix.** None was attempted.

**Test.** `TestPlanStepHidesNoEarlierHookFailure` is the expected failure.
