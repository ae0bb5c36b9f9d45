# A restart during a hook lost the fallback of a server on which a rollback had failed

**Found by.** A model, as an independent tester.

**Symptom.** `rollback v1` had failed on a server, which reverted to v2. After a crash during the hook of v3, it reverted to v1, which failed again, and stayed drained. After a clean restart, the repeated hook of v3 failed, and it did not revert at all.

**Cause.** The withdrawn v2 is a valid fallback only because the rollback has failed, and the switch to v3 erases that failure. Both later selections lacked it. That for a fallback which is withdrawn during the hook, a regression, also ran before the new process had the controller's blocked positions. That of a repeated attempt found nothing.

**Fix.** The state records that the fallback was already withdrawn when it was selected. It is then not replaced during the attempt, and remains the last resort of the next one.

**Cost.** One optional field in the activation state, which [`skipped_position`](retry-reverts-to-a-failed-rollback.md) has since replaced.

**Test.** `TestRevertSkipsTheFailedRollbackAfterARestart`.
