# A discarded side's rollback undid a plan that had succeeded

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A cut-off site counted the unreachable canary as lost. `recover --history` with the majority's ID then returned every server to the fallback.

**Cause.** Any side's rollback applied to every history.

**Fix.** A plan that the trackers of a history have seen succeed keeps its release there, and loses its consent to a rollback. A controller that has followed a plan to its success also ignores servers that show its rollback.

**Cost and limits.** Servers that really failed on the other side try the release again.

**Tests.** `TestRollbackOfAnotherHistoryUndoesNoSuccess`, `TestRollbackOfAnotherHistoryChangesNoSuccess`.
