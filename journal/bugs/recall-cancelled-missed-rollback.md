# A recall of canaries cancelled a missed rollback

**Found by.** A model, as a tester, with real processes.

**Symptom.** A cordoned server was down during `rollback v1`. After `publish v3` and `rollback v3`, it kept the withdrawn v2.

**Cause.** The record names only the last rollback.

**Fix.** The server also considers the good rollbacks among the record's last 8 rollouts.

A tester then saw such a server repeat its failed hook of v2; that decision now considers them too.

**Still open.** With `--revert-on-hook-failure`, a server that missed both rollbacks reverts to v2 if its next release fails. A fix was only reasoned about: it must also download and retain v1, which the fleet may have deleted by then, and the service would stay down while the revert waited for it.

**Cost.** None.

**Tests.** `TestMissedRollbackOutlastsTheRecallOfLaterCanaries`, `TestReleaseStaysWithdrawnAfterTheRecallOfLaterCanaries`; `TestRevertFollowsAMissedRollbackBeforeARecall` is expected to fail.
