# A cordoned server followed a rollback that had been undone

**Found by.** A model, as a tester, with real processes.

**Symptom.** The server missed `rollback v1`, and v2 was then activated again. Nine publications later, it went back to v1.

**Cause.** `ReplacedRollback` outlasted the entry of `PastRollouts` that undid it. A revert ignored that entry altogether.

**Fix.** The record [keeps the rollout that undid it](second-rollback-hid-the-first-from-a-cordoned-server.md), and a revert skips an undone one.

**Tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestRevertSkipsAnUndoneRollback`.

**Successors of deleted tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestRevertGoesToTheOneFallback`
