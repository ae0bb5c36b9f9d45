# The controller state of omitted members replaced that of the recovered group

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two members were cut off during a bake, and the third was recovered. The two counted the canary as lost, and recorded the plan's rollback. After their return, `status` showed the fallback as active, and `trackers add` or any `publish` rolled the healthy plan back.

**Cause.** States were ranked only by `Version`, which is the leader's clock at its last change. A baking group changes nothing, so the state of the earlier epoch ranked higher.

**Fix.** `State.IsNewerThan` ranks by the generation and the epoch of `RecordPosition` first. Contributions, a member's own copy and the merge of snapshots all use it. The state of a discarded history still ranks last.

**Cost and limits.** `trackers add` no longer imports a halt or a rollback that only the omitted members knew; the servers' reports and copies restore those. Commands and trackers of an earlier version still rank by `Version`.

**Tests.** `TestLogStartsFromNoStateOfMembersThatARecoveryHasOmitted`, `TestMergeTakesNoControllerStateOfMembersThatARecoveryHasOmitted`.
