# A server was reachable before the tracker used its report

**Found by.** A model, in one failure of `TestHaltOutlastsARecoveryThatMovesItsRelease`.

**How it showed.** After a recovery, the controller marked an intact server as one that had lost its disk. Its rack stayed halted after `retry-hook`.

**Cause.** A node is reachable once the tracker includes its membership table. If another node had uploaded the same table, the next report established that, but `lastReport` changed only in the next pass of the reconciler. Between the two, the controller saw a reachable server with an empty report, or with that of an earlier process. A first guess, that an agent's first report has no channels, was wrong: the agent plans its channels before it connects. That this window caused the failure is inferred; the failure did not repeat in 7 runs.

**Fix.** `resolveDigest` adopts the report in the same critical section that makes the node reachable.

**Cost.** None is known.

**Tests.** `TestServerBecomesReachableTogetherWithItsReport` failed before the fix.
