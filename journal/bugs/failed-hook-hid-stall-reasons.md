# A failed hook hid why its server made no progress

**Found by.** A model, as a tester, with real processes.

**Symptom.** `status` showed only the failure, while the staged fix did not fit on the disk, or the revert awaited a rollback's release that only a stopped origin held.

**Cause.** The failure replaced the download's reason, and a waiting revert had none.

**Fix.** The reason names both.

**Rejected.** By reasoning: reverting to the last good release meanwhile. The operator has withdrawn that.

**Cost.** None.

**Tests.** `TestFailedHookDoesNotHideTheStallOfTheFix`, `TestReasonExplainsARevertThatAwaitsARollback`.

**Successors of deleted tests.** `TestFailedHookDoesNotHideTheStallOfTheFix`, `TestRevertDownloadsTheReleaseOfAMissedRollback`
