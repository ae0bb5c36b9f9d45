# A server that had confirmed its copy could not evict it for 3 minutes

**Found by.** A model, as an independent tester.

**How it showed.** With the origin down, one full server evicted v1 for a staged fix, after another had confirmed its copy. `activate` then expired v1, but the second server stayed at `disk is full`.

**Cause.** The lease of a confirmation counted as an origin's request to keep the release.

**Fix.** Only the lease of a refill or of a rollback does.

**Tests.** `TestOnlyARefillOrARollbackNeedsAReleaseThatTheSwitchExpires`.
