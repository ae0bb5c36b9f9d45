# A scale-in halted a plan that had succeeded

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan succeeded with three tolerated failures. Four healthy servers exited cleanly, the fleet halted, and a returning server kept the earlier release. After a loss of the trackers' disks, the outcome also became `activation_failed`.

**Cause.** The halt on failures of most servers also applied after the success, when departed servers no longer count.

**Fix.** After the success, that rule needs a failure of a server that has joined since the release was selected. The success removes `HasJoined` from the failures that it tolerates. A server that reaches emptied trackers after the success, and already reports its failure, has not joined either.

**Cost.** After the success, failures of the plan's original servers halt it only beyond `--max-failures`.

**Limits.** By reading, the tolerated failures still count in that majority beside a later failure of a joined server.

**Tests.** `TestScaleInAfterASuccessHaltsNothingForAToleratedFailure`, `TestToleratedFailuresThatReachEmptiedTrackersLateHaltNoSuccess` and `TestFailuresOfMostServersHaltASuccessIfTheyHaveJoinedSinceThen`.
