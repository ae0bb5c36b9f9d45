# An unfinished Orbax checkpoint was activated under another name

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** It was the directory of a `--variant`, or the target of a symbolic link in the source.

**Cause.** Only the root of the source and the paths in the release were checked. A relative root was also resolved lexically, so `../source` could name another directory.

**Fix.** The directory of a variant and the target of each link are checked. The root is resolved as the kernel does.

**Cost.** One more resolution for each link.

**Tests.** `TestUnfinishedCheckpointIsRefusedUnderAnotherName`, `TestLocationResolvesTheParentOfALinkedWorkingDirectory`.
