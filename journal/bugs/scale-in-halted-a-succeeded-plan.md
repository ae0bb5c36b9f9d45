# A scale-in halted a plan that had succeeded

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan succeeded with three tolerated failures. Four healthy servers exited cleanly, the fleet halted, and a returning server kept the earlier release. After a loss of the trackers' disks, the outcome also became `activation_failed`.

**Cause.** The halt on failures of most servers also applied after the success, when departed servers no longer count.

**Fix.** After the success, that rule counts only the failures of servers that have joined since the release was selected. The success removes `HasJoined` from the failures that it tolerates. A server that reaches emptied trackers after the success, and already reports its failure, has not joined either, unless its copy of the halts lacks that success. The trackers replace that copy only once the controller has seen the failure.
Two earlier versions of the fix were incomplete, as a model found by reading. One failure of a joined server let the tolerated ones count again, and a false success of emptied trackers tolerated returning failures of most servers.

**Cost.** After the success, failures of the plan's original servers halt it only beyond `--max-failures`. After the loss of the trackers' disks, a tolerated failure counts in the majority again if its server was down from before the success.

**Tests.** `TestScaleInAfterASuccessHaltsNothingForAToleratedFailure`, `TestToleratedFailureCountsInNoMajorityAfterASuccess`, `TestReturningFailuresOfMostServersHaltOnlyASuccessThatTheyHaveMissed`, `TestToleratedFailuresThatReachEmptiedTrackersLateHaltNoSuccess` and `TestFailuresOfMostServersHaltASuccessIfTheyHaveJoinedSinceThen`.
