# The commit marker of the base committed a checkpoint

**Found by.** A model, as an independent tester.

**How it showed.** An uncommitted Orbax checkpoint was published with `--base`, whose release had `commit_success.txt`. Servers got chunks of two training steps.

**Cause.** The marker was sought in the whole release, with the files of the base and the common files of variants.

**Fix.** It must be in the metadata's own directory of the source.

**Tests.** `TestCommitMarkerOfAnotherDirectoryCommitsNoCheckpoint`.
