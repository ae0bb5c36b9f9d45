# A test's full disk had a free block

**Found by.** A model, in one run of CI.

**How it showed.** The setup of `TestRunningExecutableIsRereadIfTheJournaledDiskFillsBeforeItsReleaseIsClosed` created a symbolic link on a disk that it had filled.

**Cause.** Inferred from the code: `exhaustFileSystem` truncated each incomplete file for its next size, and ext4 releases such blocks only at the journal's next commit.

**Fix.** It truncates nothing, syncs the file system, and repeats until the link fails with `ENOSPC`. The product and the assertions are unchanged.

**Tests.** Those that call `exhaustFileSystem`.
