# A step passed although every server that it adds had failed

**Found by.** A model, as an independent tester.

**How it showed.** With `--max-failures 3`, the hooks of all three servers of the last step failed, and `deploy` exited with 0.

**Cause.** The servers of earlier steps outnumbered them, and the count of the added servers omitted failures.

**Fix.** Failures count as missing among the added servers, and most of them halt the plan.

**Cost and limits.** A step that adds one server tolerates no failure of it.

**Test.** `TestPlanFailsOnMostOfTheServersThatAStepAdds`.
