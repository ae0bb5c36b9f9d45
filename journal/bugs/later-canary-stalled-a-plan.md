# A plan stalled when its step's server became a later canary

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy` timed out, while `status` said that the step was baking.

**Cause.** The controller counted the server as down, and `status` counted it as available.

**Fix.** `status` reads the controller's count of missing servers. `deploy` ends as `superseded` if most servers of the step run a later release.

**Not chosen.** Skipping the step, which would give the next one a release without its bake.

**Cost and limits.** The plan stays at that step until the later release or a rollback replaces it.

**Tests.** `TestLaterReleaseOnTheServersOfAStepSupersedesThePlan`.
