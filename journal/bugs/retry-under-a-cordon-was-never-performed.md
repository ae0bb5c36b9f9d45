# A `retry-hook` under a cordon was never performed

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** An unhealthy server of a plan got `cordon`, `retry-hook` without names, and `uncordon`. It never repeated its hook, and the pending retry kept a further failure from rolling the plan back.

**Cause.** The cordon erased the agent's fault, and with it the position that precedes the retry.

**Fix.** The fault [outlasts the cordon](cordon-erased-an-earlier-crash.md).

**Cost.** None beyond that fix's.

**Test.** `TestRetryUnderACordonRunsAfterUncordon`.
