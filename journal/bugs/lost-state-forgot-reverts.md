# A server that lost both history files forgot its reverts

**Found by.** A model, by reading the fix for a [damaged history](damaged-history-deleted-rollback-release.md).

**How it showed.** Without `activation.json` and its copy, a server took a failed release for its last good one, and could evict the real one. A reverted server ran the failed release again. A cordoned one ignored a rollback.

**Cause.** Both files are in `state`, so one damaged or deleted directory takes both.

**Fix.** A backup is written beside `state`. Deleting `state` is also how a server joins another fleet, where the old positions would block activations. So the agent waits for its first record, and restores the history only if that has a commit which the backup names, or binds its release and has a later active one. The first attempt required every recent release to be later, which an old checkpoint defeated. Otherwise it restores only the ID of the last good release.

**Other options.** The fleet's attempt log has this server's failure, but only for current releases, and so not its last good one. Signed records give the name of the running release, but no hook's result.

**Cost and limits.** One more unsynced write of a few kilobytes for each change. A server that loses all three files still keeps every earlier release as a rollback release. A server that joins a new authority's fleet after that has passed its positions restores the backup too; with real processes, it then ran the same hooks as the others.

**Tests.** `TestLastGoodReleaseOutlastsBothHistoryFiles`, `TestCordonedServerWithoutItsStateFollowsARollback`, `TestRevertedServerWithoutItsStateDoesNotRetry`.
