# The restart of a joined server ended a bake

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A step's only added server had joined during an earlier step. Its clean restart ended the step 2 s into a bake of 20 s.

**Cause.** Every server that had joined during the plan counted as a short-lived replacement.

**Fix.** Only those that are late for the bake do, and the step waits for the first of them in any case.

**Test.** `TestRestartOfJoinedServersEndsNoBake`.
