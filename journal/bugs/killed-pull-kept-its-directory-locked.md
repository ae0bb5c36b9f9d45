# A killed pull kept its directory locked

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A pull onto FUSE was killed and repeated at once. The repetition failed with `already in use by another process`.

**Cause.** The worker process outlives its parent until it has closed its files, and the lock was tried only once. The fix that added the worker introduced the bug.

**Fix.** A pull waits up to 10 s for the lock, which is twice the time that an interrupted worker gives its directory.

**Rejected.** By reasoning: to kill the worker with its parent. It keeps the lock until its FUSE request is answered.

**Cost.** A pull into the directory of a running pull is refused after 10 s, instead of at once.

**Tests.** `TestPullAwaitsTheLockOfAnEndingPull`.
