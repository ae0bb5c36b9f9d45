# Unsubscribing a failed canary let `activate` widen the release

**Found by.** A model, as a tester, saw it once; a test then reproduced it.

**Symptom.** On a loaded machine, a failed canary was restarted with another channel, and `activate` exited 0.

**Cause.** Trackers stored a failure only from the server's announcement, which is asynchronous. That the exit cancelled it is inferred from the dependence on load.

**Fix.** A tracker also stores a failure on the staged release from the server's report.

**Cost.** None.

**Tests.** `TestReportedFailureOfACanaryOutlastsItsSubscription`, `TestFailureOfAnUnsubscribedCanaryStands`.

**Successors of deleted tests.** `TestFailureOfAnUnsubscribedCanaryStands`
