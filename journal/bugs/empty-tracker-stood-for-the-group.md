# A tracker without a record stood for the group

**Found by.** A model, as an independent tester.

**How it showed.** With a tracker that awaited `trackers add` in `--tracker`, `rollback --previous` found no active release, and `remove-node` removed running servers from a minority.

**Cause.** Both took the first head, and the empty tracker needs no round of Raft.

**Fix.** Both read a confirmed head. One without a group counts only if most listed trackers answer and none has a group.

**Cost and limits.** None.

**Tests.** `TestTrackerWithoutARecordDoesNotStandForTheGroup`.
