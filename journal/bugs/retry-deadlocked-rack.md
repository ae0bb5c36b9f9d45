# `retry-hook` deadlocked a rack

**Found by.** Two models, as testers, with real processes.

**Symptom.** One server retried the hook of v2, and another that of v3. Each waited for the other, for good.

**Cause.** The first queued by name. The second gave it priority, which it had only for v3.

**Fix.** A waiting peer has priority only in the rollout for which it waits.

**Cost.** None.

**Tests.** `TestRetriesOfTwoReleasesDoNotDeadlock`.

**Successors of deleted tests.** `TestRetryAndCordonEndAHalt`, `TestRetryWaitsForCanariesAndOtherServers`
