# A scale-in lowered a tolerated percentage

**Found by.** A model, as an independent tester.

**How it showed.** With ten servers, `--max-failures 10%` and one failure, a healthy server's exit rolled the plan back.

**Cause.** Each pass applied the percentage to the present number of servers.

**Fix.** The rollout stores its limit, which only grows.

**Cost and limits.** After a peak, the plan tolerates more than its percentage of the present servers.

**Test.** `TestScaleInLowersNoToleratedPercentage`.
