# A hook gets its own release as the previous one

**Found by.** A model, in a recorded history, and then with a script on real processes.

**How it showed.** The hook of v2 failed under `--revert-on-hook-failure`, and the plan's rollback cancelled the revert's hook. The next hook of v1 got `RACKSWARM_PREVIOUS_RELEASE_NAME=v1`, although the service may still have had v2.

**Cause.** `Decide` and `finishSwitch` take the name of `Current` for every switch, also for one to another position of the same release whose hook has not finished.

**Fix.** Such a switch keeps the previous name, as a repeated hook does. That also applies to a promotion during the canary's hook, and to a rollback to a release whose hook has failed. After a success, the previous release is still the same one.

**Cost.** None.

**Tests.** `TestRollbackThatCancelsARevertKeepsThePreviousName`, `TestRollbackToTheCurrentReleaseNamesItAsThePreviousOnlyAfterItsSuccess`.
