# Another fleet's tracker halted a healthy rollout

**Found by.** A model, as a tester, with real processes.

**Symptom.** 4 of 16 servers also listed that tracker. It recorded their running hooks as failed.

**Cause.** A tracker took every unknown name for a removed server.

**Fix.** It requires a tombstone, and its suspicion no longer decides alone.

**Cost.** None.

**Tests.** `TestSilenceOfAServerNeedsAWorkingNetworkAndTracker`.

**Successors of deleted tests.** `TestSilenceCountsOnlyWhileTheTrackerLeadsAndRuns`, `TestSilenceTowardsOneTrackerIsNoFailure`
