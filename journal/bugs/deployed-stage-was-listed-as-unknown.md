# `releases` listed a staged release as `unknown` after its `deploy`

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The entries of `publish --stage` and of the canary step had no outcome. A release that was replaced while every server still downloaded it was signed as `unknown` too.

**Cause.** The report follows the release to its new position. And 0 unreachable servers were compared with 0 others.

**Fix.** Those entries take the outcome of the deployment. A signed `unknown` needs an unreachable server, or none at all.

**Cost and limits.** None.

**Tests.** `TestStagedReleaseHasTheOutcomeOfItsDeployment`, `TestReleaseThatIsReplacedDuringItsDownloadIsSuperseded`.
