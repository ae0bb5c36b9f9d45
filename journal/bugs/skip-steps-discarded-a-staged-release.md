# `activate --skip-steps` discarded a later staged release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The staged fix was gone, and its canary went back to the plan's release.

**Cause.** The command gave the release a new position, above the staged one.

**Fix.** Beside a staged release it keeps the position, and removes the plan's steps and bake, with a warning.

**Not chosen.** Dropping the plan at the same position. Servers that had just begun its rollback could never return.

**Cost and limits.** The plan's `--max-failures` and `--on-failure` then apply until every server is done.

**Tests.** `TestSkippedStepsKeepALaterStagedRelease`, and `TestPlanThatLosesItsStepsDuringABakeWaitsForEveryServer` for a first attempt, which counted the remaining servers as late.
