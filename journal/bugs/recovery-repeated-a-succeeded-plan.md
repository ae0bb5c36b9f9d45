# A recovery ran a succeeded plan again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** One crash during the repeated bake then rolled the fleet back.

**Cause.** The moved release had a new rollout, whose success only a server that still ran it could restore.

**Fix.** It inherits the success, or the step, of the rollout that it continues.

**Cost and limits.** None.

**Tests.** `TestMovedPlanKeepsItsSuccess`, and with real processes `TestCrashAfterARecoveryRollsNoSucceededPlanBack`.
