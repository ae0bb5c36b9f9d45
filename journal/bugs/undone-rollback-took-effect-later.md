# A cordoned server followed a rollback that had been undone

**Found by.** A model, as a tester, with real processes.

**Symptom.** The server missed `rollback v1`, and v2 was then activated again. Nine publications later, it went back to v1.

**Cause.** `ReplacedRollback` outlasted the entry of `PastRollouts` that undid it. A revert ignored that entry altogether.

**Fix.** The record [keeps the rollout that undid it](second-rollback-hid-the-first-from-a-cordoned-server.md), and a revert skips an undone one.

**A second route.** Another model, as a tester, showed that a repetition was recognized only by the earlier entries of `PastRollouts`. A release that only canaries had run, or that later rollbacks had displaced, is not among them. Staging a known name now sets `is_staged_again`.
The same tester showed that one failed server kept a good rollback, or its reversal, out of the record. Only a failed rollout that is not good is omitted now.

**Cost.** One optional field of a release. An operator of the fifth version drops it, which leaves the earlier comparison. A publisher without the field is refused once another channel has it; the upgrade replaces every publisher anyway.

**Tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestRevertSkipsAnUndoneRollback`.

**Successors of deleted tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestRevertGoesToTheOneFallback`
