# A release without a hook cleared the warning `drained`

**Found by.** A model, as an independent tester.

**How it showed.** A channel with only a health check had inherited the drain of another. Its next release ended the warning, although no hook had run.

**Cause.** Every successful load cleared `HasFailedUndrain`, also one that is only a health check.

**Fix.** Only the load of a channel with a hook clears it.

**Test.** `TestHealthCheckEndsNoDrain`.
