# A discarded release became the rollback target

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After `recover --history`, `rollback --previous` activated the other side's release on every server.

**Cause.** The search used the active releases of every stored record.

**Fix.** It omits the rollouts that only a discarded history has, and those that its rollbacks withdraw.

**Cost and limits.** If the trackers lack the selected head's record, only the rollouts that the recovery names are targets.

**Tests.** `TestReleaseOfADiscardedHistoryIsNoRollbackTarget`.
