# `retry-hook` for a departed server kept a failed plan from rolling back

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy` ended with "halted, and is not rolled back".

**Cause.** A requested retry deferred the rollback, although its server had left.

**Fix.** A retry suspends a halt only while its server is listed, has reported within a minute, and runs no later release.

**Cost and limits.** None.

**Tests.** `TestRetryForAServerThatIsGoneDefersNoRollback`.
