# A plan succeeded although every server of its last step was down

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy --step site=a` exited with 0 while all of site b was stopped. That site later activated without a bake or a rollback.

**Cause.** A step counted the servers of earlier steps that its selectors match, and the last step matches all.

**Fix.** Of the servers that a step adds, as many must be healthy as are down.

**Cost and limits.** A step whose only server is down waits for it, or for `cordon`.

**Tests.** `TestServersOfEarlierStepsFinishNoLaterOne`.
