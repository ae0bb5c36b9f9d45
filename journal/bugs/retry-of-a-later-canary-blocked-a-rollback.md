# `retry-hook` on a later canary kept a failed plan from rolling back

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A server had a tolerated failure of a plan, and then reverted from a later staged release. After `retry-hook`, a further failure neither halted the plan nor rolled it back.

**Cause.** The retry went to the later release, so that of the plan stayed pending. `isFinal` recognized a later release only while the server ran it.

**Fix.** `isFinal` uses `hasPassed`, which includes a failed attempt.
Another tester blocked the rollback with a later release that did not fit on the disk. A retry now also defers nothing if its server has left the plan's release, or never switched to it, and is assigned a later one.

**Cost.** Such a failure counts although the retry could still run if the later release were unstaged.

**Tests.** `TestRetryOfALaterCanaryDefersNoRollback` and `TestRetryOfACanaryThatAwaitsALaterReleaseDefersNoRollback`.
