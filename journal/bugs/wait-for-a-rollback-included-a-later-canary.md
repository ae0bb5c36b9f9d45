# `deploy` awaits a canary that cannot download its later release

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** A server has reverted from a plan's release, and is the canary of a later one that does not fit on its disk. The plan rolls back, and every server runs the fallback, but `deploy` ends as `timed_out`.

**Cause.** The wait excuses a canary only once that has attempted the later release. This one never activates the rollback either, since the later release is assigned to it.

**Open.** No fix was attempted.

**Test.** `TestRollbackOfAPlanEndsBesideACanaryThatAwaitsALaterRelease` is an expected failure.
