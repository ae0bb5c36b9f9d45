# A restored former canary skipped the hook of a rollback

**Found by.** A model, as a tester, with real processes.

**Symptom.** `rollback v1 --wait` exited 0 while the service kept the withdrawn canary release.

**Cause.** The restored history matched the active release, which the agent took as proof that the service ran it.

**Fix.** That is no proof while the record lists the server as an earlier canary, or has a later release that an earlier version may have unstaged.

**Cost.** One hook that may be needless.

**Tests.** `TestRestoredFormerCanaryRunsTheHookOfARollback`, `TestOnlyAnEarlierVersionOmitsCanaries`.

**Successors of deleted tests.** `TestRestoredFormerCanaryRunsTheHookOfARollback`, `TestRollbackRunsNoHookOnlyIfTheServiceIsKnownToRunItsRelease`
