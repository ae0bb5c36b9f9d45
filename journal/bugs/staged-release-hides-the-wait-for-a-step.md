# A staged release hides the wait for a step

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The checker of a recorded history saw five servers without a reason. They waited for the step of a plan, and another release had been staged.

**Cause.** By reading, `describeOtherHalt` passes on only the halts and failures of the other release.

**Fix.** None was attempted.

**Test.** `TestStagedReleaseHidesNoWaitForAStep` is the expected failure.
