# A release that could not activate cancelled a confirmed rollback

**Found by.** Two models, as testers, with real processes.

**Symptom.** After `pause`, `rollback v1` and `publish v3`, 6 of 8 servers kept the withdrawn release. So did a cordoned server that was down during the rollback, and a server whose hook of v3 failed reverted to it.

**Cause.** The record held only the active release, so the next publication erased the rollback.

**Fix.** The record keeps the last rollback. A server that has yet to follow it does so while the later release is paused, cordoned or halted, and reverts to it unless its hook has failed there. The first fix lacked that exception, which a tester found. It also let nodes forget the rollback's halt.

**Cost.** A server that missed both commands may run two hooks.

**Tests.** `TestRollbackOutlastsAReleaseThatAServerCannotRun`, `TestRevertFollowsAMissedRollback`, `TestRevertSkipsARollbackWhoseHookHasFailed`, `TestLogKeepsTheFailuresOfAReplacedRollback`.

**Successors of deleted tests.** `TestRevertDownloadsTheReleaseOfAMissedRollback`, `TestServerThatRevertedFromARollbackRevertsAgain`, `TestClearHaltDoesNotApplyToAReplacedRollback`
