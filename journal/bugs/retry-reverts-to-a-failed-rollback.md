# A retry reverts to a rollback that has failed

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `rollback v1` and then v3 failed on a server, which reverted to v2 each time. After `retry-hook`, v3 failed again, and the server loaded v1 and stayed drained.

**Cause.** By reading, `selectFallback` prefers the rollback unless the controller blocks it, and a retry erases the failure that had selected v2.

**Fix.** None was attempted.

**Test.** `TestRetryRevertsToNoRollbackThatHasFailed` is the expected failure.
