# Part of an uncommitted Orbax checkpoint was activated

**Found by.** A model, as an independent tester.

**How it showed.** `publish 1000/params` succeeded although `1000/_CHECKPOINT_METADATA` had no commit timestamp.

**Cause.** Only listed files were inspected.

**Fix.** The walk examines the directories above the source and above each symbolic link's target.

**Cost and limits.** One `stat` for each such directory. Objects above the prefix of a bucket are not read.

**Test.** `TestPartOfAnUncommittedOrbaxCheckpointIsRefused`.

**Expected failure.** `TestPrefixWithinAnUncommittedOrbaxCheckpointIsRefused`.
