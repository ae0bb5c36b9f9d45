# Part of an uncommitted Orbax checkpoint was activated

**Found by.** A model, as an independent tester.

**How it showed.** `publish 1000/params` succeeded although `1000/_CHECKPOINT_METADATA` had no commit timestamp.

**Cause.** Only listed files were inspected.

**Fix.** The walk examines the directories above the source and above each symbolic link's target.

For a bucket or a hub, `publish` reads the metadata above the prefix, and metadata that is excluded.

**What failed.** The first version took an empty listing without any element for a fault, which failed every publication from such a store (`TestUnlistedParentOfAPrefixIsNoError`).

**Cost and limits.** One `stat`, or one concurrent listing, for each such directory. Metadata that the credentials may not list or read is ignored.

**Tests.** `TestPartOfAnUncommittedOrbaxCheckpointIsRefused`, `TestPrefixWithinAnUncommittedOrbaxCheckpointIsRefused`, `TestHubDirectoryWithinAnUncommittedOrbaxCheckpointIsRefused`.
