# A rollback turned a rack's outage into a failure of the release

**Found by.** A model, as a tester of [an earlier fix](releases-hid-a-failed-rollout.md), with real processes.

**Symptom.** A rack was cut off during a successful hook. After a rollback, `releases` listed the release as `activation_failed`.

**Cause.** A tracker's report counts silence as a failure, and overrode the signed outcome.

**Fix.** Only a failure that a server has reported overrides it, and only from a tracker that saw the end: one that was down had missed a successful retry.

**Cost.** None.

**Tests.** `TestRecordedSilenceDoesNotOverrideASignedOutcome`, `TestFailureIsUnconfirmedIfTheTrackerMissedTheEnd`.
