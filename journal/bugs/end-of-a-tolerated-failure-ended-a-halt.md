# The end of an earlier step's tolerated failure ended a halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan tolerated one failure in its first step, and halted on the only server of its second. Two servers joined that step. A cordon of the first failed server then ended the halt.

**Cause.** Every failure was marked as a cause of the halt, also if only the majority of one step had caused it.

**Fix.** `listPlanHaltCauses` returns the failures of the limit that is exceeded, and only those are marked.

**Cost.** None.

**Test.** `TestEndOfAToleratedFailureEndsNoHaltOfALaterStep`.
