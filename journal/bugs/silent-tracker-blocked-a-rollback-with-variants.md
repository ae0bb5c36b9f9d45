# A silent tracker blocked every rollback to a release with many variants

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** With one of three trackers powered off, each `rollback` to six variants failed with `unreachable after 0s`.

**Cause.** The check of each variant's holders waits 2 s for the silent tracker, and used up the 12 s of the commit.

**Fix.** If the checks have taken over half of that time, the command reads the head again with a new timeout, once, and reuses their results. As after a long reread, it yields to a release that a later command has selected.

**Cost and limits.** Such a rollback is still slow: 25 s for six variants.

**Test.** `TestSilentTrackerBlocksNoRollbackToManyVariants`.
