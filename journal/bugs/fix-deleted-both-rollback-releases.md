# A fix deleted both rollback releases

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** After a good release, a failed one and a fix, a server stored only the fix.

**Cause.** During the fix's hook, the last good release displaced the failed one. After the hook, the failed one, which was gone, displaced it in turn.

**Fix.** The history ranks the last good release above the failed ones that followed it.

**Cost and limits.** None.

**Tests.** `TestFixKeepsTheLastGoodReleaseInsteadOfTheFailedOne`.

**Successors of deleted tests.** `TestLastGoodReleaseOutlastsAnyNumberOfFailedOnes`, `TestCollectionKeepsTheLastReleaseWhoseHookSucceeded`
