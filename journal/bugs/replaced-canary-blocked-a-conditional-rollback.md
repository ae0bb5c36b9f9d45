# A replaced canary blocked `rollback --from`

**Found by.** A model, as an independent tester.

**How it showed.** v3 had a canary, on which v2 was then activated again and failed. `rollback v1 --from v2` was `superseded` by v3, which no server ran.

**Cause.** Each earlier canary release of the record counted as running.

**Fix.** It counts only if a server reports it, or is its canary and none of a later release. Without a snapshot, the selectors decide.

**Cost and limits.** One snapshot, in that case only.

**Tests.** `TestRollbackFromAReleaseWithdrawsNoLaterOne`.
