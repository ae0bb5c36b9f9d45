# A rollback that starts during a tracker's restart omits its reread (open)

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** The tracker was down for the command's first 4 s. The rollback committed a release whose only copy was damaged, and reported the outcome `unknown`.

**Cause.** `verifyRollbackCopies` succeeds if no tracker answers within 2 s, or if the first snapshot has no holder. The rest of the command retries for longer.

**Fix.** None. Waiting 10 s for the snapshot, and refusing without one, still committed the release. The likely reason is that a restarted tracker lists no holder yet, and `holderWait.run` then ends after 1 s. The reread would have to cover the holders that the commit's own check finds.

**Test.** The expected failure `TestRollbackOmitsNoRereadWhileTheTrackerIsSilent` shows the first condition only.
