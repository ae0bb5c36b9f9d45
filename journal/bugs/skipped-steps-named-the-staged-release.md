# `activate --skip-steps` was logged for the staged release

**Found by.** A model, as an independent tester.

**How it showed.** With a staged release on a canary, `events` and `releases` listed `activate v2 --skip-steps` as `activate v3; canaries: agent2`.

**Cause.** Every `activate` beside canaries was taken for one of the staged release.

**Fix.** If the plan has no steps, an `activate` concerns the staged release only if that record has selected it. Events that are already stored stay as they are.

**Test.** `TestSkippedStepsAreLoggedForTheActiveRelease`.
