# A cordoned server followed a rollback that had been undone

**Found by.** A model, as a tester, with real processes.

**Symptom.** The server missed `rollback v1`, and v2 was then activated again. Nine publications later, it went back to v1.

**Cause.** `ReplacedRollback` outlasted the entry of `PastRollouts` that undid it. A revert ignored that entry altogether.

**Fix.** The rollback expires when the record drops a later rollout, and a revert skips an undone one.

**Rejected.** By reasoning: keeping such entries. Once its first rollout is dropped, the record cannot tell a repeated release from a new one.

**Cost.** A cordoned server that is down for a rollback and nine more rollouts keeps its release until `uncordon`.

**Tests.** `TestReplacedRollbackExpiresWithARolloutThatMayHaveUndoneIt`, `TestRevertSkipsAnUndoneRollback`.

**Successors of deleted tests.** `TestReplacedRollbackExpiresWithARolloutThatMayHaveUndoneIt`, `TestRevertGoesToTheOneFallback`
