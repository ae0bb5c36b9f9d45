# A pause cancelled the rollback from a release that was staged twice

**Found by.** A model, as a tester, with real processes.

**Symptom.** The fix v1.1 discarded the staged v2, which was staged again and activated. A server missed `pause`, `rollback v1.1` and `publish v3`, and stayed on v2.

**Cause.** A rollback withdrew only releases that were first published after its own.

**Fix.** It also withdraws one that was staged or activated after its own was active. The first fix omitted a release that only canaries ran, as a tester showed.

**Cost.** None. A cordon still compares first publications.

**Tests.** `TestRollbackFromARestagedReleaseIsAFallback`, `TestRecallOfARestagedCanaryIsAFallback`.

**Successors of deleted tests.** `TestPausedServerFollowsAMissedRollbackToALaterPublication`, `TestCordonedServerFollowsOnlyARollbackThatWithdrawsItsRelease`
