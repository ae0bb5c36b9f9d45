# A running executable blocked a rollback on a full `data=journal` disk

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** An agent without root stayed at `disk is full` while a process ran an executable of the target.

**Cause.** Mapped pages hide the device there, and a running executable cannot be written, so its reread needs a copy.

**Fix.** The agent makes that copy when it closes the release, so the inode that a rollback reads is mapped by nobody. This is a partial fix: it fails if the disk is full by then, if the release is still open, or if the program is started again from its directory.

**Cost.** One copy of each such ELF file.

**Not done.** Freeing a reserve gains nothing if root has used the reserved blocks. A preallocated spare for each executable would close the rest, and was not built.

**Tests.** `TestRollbackToARunningExecutableNeedsNoBlockOfAJournaledDisk`; the rest is the expected failure `TestRunningExecutableIsRereadIfTheJournaledDiskFillsBeforeItsReleaseIsClosed`
