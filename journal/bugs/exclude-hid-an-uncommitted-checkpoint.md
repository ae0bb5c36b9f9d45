# An exclusion or a linked working directory hid an uncommitted checkpoint

**Found by.** A model, as an independent tester.

**How it showed.** `publish --exclude '_*'` activated part of an uncommitted Orbax checkpoint. So did `publish .` in a directory entered through a symbolic link, with a relative link into the checkpoint.

**Cause.** Only listed metadata was read, and `filepath.Abs` removed `..` against the unresolved working directory.

**Fix.** The walk reads excluded metadata if its directory contributes a file, and resolves links against the real working directory.

**Cost and limits.** Excluded metadata of a remote source is still not read.

**Tests.** `TestExcludeAndLinkedWorkingDirectoryHideNoUncommittedOrbaxCheckpoint`.
