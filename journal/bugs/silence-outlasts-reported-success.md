# A failure from silence outlasted the server's report of success

**Found by.** A model, as a tester, with real processes.

**Symptom.** A good rollout failed after a site link had healed, after two clean restarts of agents, and for good if two servers could not be dialled.

**Cause.** Only the accused server could withdraw a failure, and it learned of one only if it was called. A clean exit looked like a crash. A wait took the first report of a halt as final.

**Fix.** A tracker replaces a failure with a later report of success. A peer that cannot dial a server asks the trackers to probe it. An agent announces a clean exit. A rack that goes silent together with servers that have not switched counts as cut off, also while only some of its deadlines have expired.

**Cost.** Up to 1 s at the exit of an agent within a minute of its hook.

**Tests.** `TestReportWithdrawsOnlyAnEarlierFailure`, `TestServersThatOnlyTheTrackerReachesHaltNothing`, `TestCleanStopAfterTheHookIsNoFailure`, `TestSilenceOfAServerNeedsAWorkingNetworkAndTracker`, `TestRackIsCutOffBeforeEveryDeadlineHasExpired`.

**Successors of deleted tests.** `TestImportedFailureEndsOnlyByASuccess`, `TestCleanExitIsAFailureOnlyDuringTheHook`, `TestPartitionedRacksStopNoOther`, `TestSilenceCountsOnlyWhileTheTrackerLeadsAndRuns`
