# A rollout whose start had expired got no result

**Found by.** A model, as an independent tester.

**How it showed.** A rollout stayed halted while the log filled. After the rollback, a follower had neither `rollout_superseded` nor a `gap`.

**Cause.** The result of a replaced rollout is derived from its start, which expired with the index.

**Fix.** The index keeps the start and the halt of each rollout without a result. After a restart, the leader takes them from the controller's state.

**Limits.** The result is still missing if the first leader after a restart of every tracker already finds the rollout replaced.

**Test.** `TestRolloutWhoseStartHasExpiredHasAResult`.
