# A recall of canaries cancelled a missed rollback

**Found by.** A model, as a tester, with real processes.

**Symptom.** A cordoned server was down during `rollback v1`. After `publish v3` and `rollback v3`, it kept the withdrawn v2.

**Cause.** The record names only the last rollback.

**Fix.** The server also considers the good rollbacks among the record's last 8 rollouts.

A tester then saw such a server repeat its failed hook of v2; that decision now considers them too.

With `--revert-on-hook-failure`, a server that missed both rollbacks also reverted to v2 when its next release failed. The revert now considers them too. It goes to the release of the newest rollback, v3, since the fleet may have deleted v1.

**Cost.** That revert waits for a download.

**Tests.** `TestMissedRollbackOutlastsTheRecallOfLaterCanaries`, `TestReleaseStaysWithdrawnAfterTheRecallOfLaterCanaries`, `TestRevertFollowsAMissedRollbackBeforeARecall`.

**Successors of deleted tests.** `TestMissedRollbackOutlastsTheRecallOfLaterCanaries`, `TestRevertDownloadsTheReleaseOfAMissedRollback`
