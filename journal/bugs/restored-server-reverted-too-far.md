# A restored server reverted past the release that its service ran

**Found by.** A model, as a tester, with real processes.

**How it showed.** A server was backed up on v1, ran v2, and was cordoned and restored. After `uncordon` its hook of v3 failed, and it reverted to v1.

**Cause.** The last good release came from the backup's history.

**Fix.** If the record has a good past rollout between the backup and the restore, the revert goes to the newest good past rollout, which the fleet retains. The backup's release stays pinned, and is the next target if that revert fails, unless a rollback has withdrawn it (`TestFailedRevertOfARestoredServerFallsBackToItsBackup`).

**Failed attempt.** With only the new target, the revert [waited indefinitely](revert-never-downloaded-its-target.md). A tester then saw a failed `rollback v1` revert to v2, which that rollback had withdrawn; withdrawn rollouts are now skipped. That first went by the order of publication, and another testing model passed it with a release that was staged before a fix and activated after it. It now uses `IsFallback`.

**Cost and limits.** The revert waits for a download. The server cannot know which hooks succeeded after its backup, so the target may never have run there, or have failed. The record has no outcome for the active release, so a restored canary does not revert to that one.

**Tests.** `TestRestoredServerRevertsToAGoodRolloutAfterItsBackup`, `TestRestoredServerRevertsToNoWithdrawnRollout`, `TestRestoredServerRevertsToNoWithdrawnRestagedRelease`. On real processes, the hooks were v1, v2, v3, v1 before the fix, and v1, v2, v3, v2 after it; with every holder stopped, v1 followed 10 s after the failure.

**Successors of deleted tests.** `TestRevertGoesToTheOneFallback`, `TestFailedRevertOfARestoredServerFallsBackToItsBackup`
