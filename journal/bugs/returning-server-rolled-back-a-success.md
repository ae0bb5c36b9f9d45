# One returning server rolled back a plan that had succeeded

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two members and one server were cut off during a bake, and the third member was recovered. `deploy` exited with 0. The omitted members then counted the canary as lost and rolled back, and when their server returned, the whole fleet followed it.

**Cause.** `isRollbackDue` protected a success only in a rollout without `PredatesCluster`, which every rollout has after a recovery.

**Fix.** After a recovery, a success is final unless the trackers have lost the rollout's state, or the recovery has moved it and a server shows the rollback from its earlier position. The first fix did not require a recovery, so trackers that were restored from a backup disregarded their own lost rollback, as another tester found. Requiring one in the trackers' own record then let the rollback of a recovered side undo the success of restarted trackers on the other, as a third found. So a success also disregards each server whose record has a later epoch than the trackers'. Relayed reports now have that position; a member of an earlier version omits it.

**Cost and limits.** A rollback that only the omitted members knew is also disregarded if it preceded the recovery, and no server shows it before the success.
A server that has followed their rollback has a position above the active release, so it keeps the fallback until the next release, or a `rollback` to the active one. To move it, a signed record must give the release a new position. The controller cannot: an agent activates only ascending positions, which keeps unsigned assignments from selecting a release, and the recovery is signed before that rollback exists.

**Tests.** `TestRollbackByOmittedMembersChangesNoSuccessWithAKnownHistory`, `TestRollbackByOmittedMembersChangesNoSuccessOfAMovedPlan`, `TestRollbackByARecoveredSideChangesNoSuccessOfTheOther`, `TestRelayedReportHasTheRecordPositionOfItsServer` and `TestRollbackThatRestoredTrackersHaveLostOutranksTheirSuccess`. `TestServerThatOmittedMembersHaveRolledBackActivatesTheSucceededRelease` is an expected failure.
