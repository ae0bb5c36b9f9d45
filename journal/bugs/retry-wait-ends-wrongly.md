# `retry-hook --wait` failed for a retry that succeeded, or succeeded early

**Found by.** A model, as a tester, with real processes.

**Symptom.** It failed after 5 s if a reread took longer, or if few servers of a large rack were halted. It exited 0 before halted canaries had run.

**Cause.** A timer of 5 s stood in for the state of the failed servers. Halted servers polled as if their whole rack did. The wait covered only the failed canaries.

**Fix.** A halted server reports the names that halt it, and a wait ends only if those servers' own reports or absence confirm them. A hook that is repeated after a crash is no retry; without that rule a tester got a wait that never ended. The poll rate follows the number of pending servers. Without names the wait covers all canaries, and that of `clear-halt` covers an unfinished active release too.

**Cost.** A wait that crashes have halted ends up to 5 s later, and then names those servers.

**Tests.** `TestHaltEndsAWaitOnlyWhileItsFailuresStand`, `TestRetryWaitsForTheHaltedCanaries`.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. A failure with a pending retry fails no wait (`TestWaitFailsOnlyForFinalFailures`).

**Successors of deleted tests.** `TestWaitFailsOnlyForFinalFailures`
