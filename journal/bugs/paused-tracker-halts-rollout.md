# A paused tracker halted a healthy rollout

**Found by.** A model, as a tester, with real processes.

**Symptom.** After SIGSTOP of one of three trackers for 15 s, finished hooks counted as failed, and the deployment script rolled back a good release.

**Cause.** The resumed tracker found every session expired, and stored a failure for each started attempt. A failure outranks a success of the same revision, so it spread to all nodes.

**Fix.** A tracker stores no verdict from silence. It names its suspects to the server that asks for a slot. That server has every tracker probe them, calls them itself, and records a failure only if nobody gets an answer. A merged snapshot omits the failures that a tracker lists for a server which only other trackers reach.

**Cost.** Up to two more rounds of calls, of at most 2 s each, before a crash counts.

**Rejected.** By reasoning: a check for a recent pause alone, since a partition has the same effect and cannot be detected locally.

**Tests.** `TestSilenceTowardsOneTrackerIsNoFailure`, `TestMergeOmitsAFailureFromATrackerThatAloneMissesTheServer`.

**Successors of deleted tests.** `TestServerThatOnlyAFollowerReachesIsReachable`, `TestPauseOfTrackerMakesNoNodeAbsent`
