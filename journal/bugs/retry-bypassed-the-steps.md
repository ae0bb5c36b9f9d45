# After `retry-hook`, a second `deploy` started outside its first step

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The server that had failed in the last step activated the release first.

**Cause.** A requested retry passed every block, since its failure halted the plan until it succeeded.

**Fix.** The retry waits for its step, and its failure counts only from then on.

**Cost and limits.** None.

**Tests.** `TestRetryOfAnInheritedFailureWaitsForItsStep`.
