# A power-off under a cordon failed a plan with a tolerated failure

**Found by.** A model, as an independent tester.

**Symptom.** A step of two servers baked with one tolerated failure. The healthy one was cordoned and killed, and the plan rolled back.

**Cause.** Its entry became `PhaseAbsent`, so the step no longer counted it, and the failure was most of the step. The entry was dropped if the server returned with an empty disk, or after `remove-node`.

**Fix.** A server that has activated the release still counts while it is down under a cordon. After its return, `Channel.LoadedPositions` shows that activation. Its removal counts like a clean exit.

**Cost.** None.

**Tests.** `TestPowerOffUnderACordonFailsNoPlanWithAToleratedFailure`, `TestEmptyDiskUnderACordonFailsNoPlanWithAToleratedFailure`, `TestRemovalUnderACordonFailsNoPlanWithAToleratedFailure` and `TestCordonedFailureOffsetsNoOtherFailure`.
