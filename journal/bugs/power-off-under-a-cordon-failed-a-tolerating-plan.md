# A power-off under a cordon failed a plan with a tolerated failure (partly open)

**Found by.** A model, as an independent tester.

**Symptom.** A step of two servers baked with one tolerated failure. The healthy one was cordoned and killed, and the plan rolled back.

**Cause.** Its entry became `PhaseAbsent`, so the step no longer counted it, and the failure was most of the step.

**Fix.** A server that has activated the release still counts while it is down under a cordon.

**Open.** Its entry is dropped if it returns under the cordon with an empty disk, and the plan fails as before. By reading, so it is after `remove-node`, or if the server returns without having loaded the release. Keeping the entry was not tried.

**Tests.** `TestPowerOffUnderACordonFailsNoPlanWithAToleratedFailure`, and the expected failure `TestEmptyDiskUnderACordonFailsNoPlanWithAToleratedFailure`.
