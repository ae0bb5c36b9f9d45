# A rerun of the deployment script timed out beside a crashed canary

**Found by.** A model, as a lead; reproduced with real processes.

**How it showed.** A release crashed one canary in its hook, and the script was interrupted. The rerun ended as `timed_out` without a rollback, and the other canaries kept the release.

**Cause.** Its first step waited for every server to hold the release. That wait ignores failed activations, so the dead canary only counted as unavailable.

**Fix.** That step does not wait once the staged release has canaries. The canary step then fails, and the script rolls back.

**Cost and limits.** None: the first run has completed that wait. The rollback's own wait still times out if `--max-unavailable` does not cover the dead canary.

**Tests.** `TestRerunOfTheDeploymentScriptRollsBackBesideACrashedCanary` failed before the fix.
