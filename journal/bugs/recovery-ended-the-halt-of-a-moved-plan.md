# A recovery ended the halt of a plan that it moved

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan with `--max-failures 2` had halted on the only server of its step, and two servers had joined that step. After `trackers recover --history`, the release reached every server without a command.

**Cause.** The moved release has a new `Rollout`, which took only the step from the earlier one. So the halt, and the limit of a percentage, were derived again from the present servers.

**Fix.** `continuePlanLimits` moves `HaltingCount` and `ToleratedCount` with the plan, also after a server's copy has restored them. Another tester found three gaps in that, which are closed: a plan that had succeeded lost its percentage, the copy of a discarded history halted the plan for a server that only that history had lost, and such a copy replaced the failures behind the plan's own halt.
A server that had activated the release and left no longer counted in its step, so a tolerated failure could become most of that step. The counts of a step now read the earlier rollouts too, and a replacement stays one across the move. A copy of the entry was rejected, since it would show an activation at the new position.

**Cost.** After a recovery, a copy restores no silence of a server whose activation the trackers know. They count it as lost only after their own minute.

**Tests.** `TestMovedPlanKeepsAHaltDuringWhichServersHaveJoined`, `TestMovedPlanKeepsItsToleratedPercentageAfterAScaleIn`, `TestMovedSuccessKeepsItsToleratedPercentage`, `TestCopyOfADiscardedSilenceHaltsNoMovedPlan`, `TestCopyOfADiscardedHaltKeepsTheFailuresThatHaltAMovedPlan`, `TestMovedPlanKeepsAFailureToleratedBesideADepartedServer`, `TestMovedPlanCountsADepartedServerAndItsReplacementAsOne`.
