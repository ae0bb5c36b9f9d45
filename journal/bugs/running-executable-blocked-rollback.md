# A running executable blocked a rollback on a full `data=journal` disk

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** An agent without root stayed at `disk is full` while a process ran an executable of the target.

**Cause.** Mapped pages hide the device there, and a running executable cannot be written, so its reread needs a copy.

**Fix.** The agent makes that copy when it closes the release, so the inode that a rollback reads is mapped by nobody. That failed if the disk was full by then, if the release was still open, or if the program was started again from its directory.
So each activation, and the scrub of an active release, also preallocates a spare file for each such ELF file, and a reread without space copies into that. The planner counts spare files as free, and deletes them all before it grants a release their space or evicts anything.

**Cost.** One copy of each such ELF file, and its size in free space, only where neither direct I/O nor the device is available.

**Limits.** A spare file is missing if it has never fitted beside the reserve, if a download has taken the space since the release was last active, or after its use. The closing copy then remains, so a disk that is full by then still blocks the rollback: `TestRunningExecutableIsRereadOnAFullJournaledDiskAfterADownloadHasTakenItsSpareFile` is an expected failure.

**Other options.** Freeing a reserve gains nothing if root has used the reserved blocks. A spare file that never yields would refuse releases that fit.

**Tests.** `TestRollbackToARunningExecutableNeedsNoBlockOfAJournaledDisk`, `TestRunningExecutableIsRereadIfTheJournaledDiskFillsBeforeItsReleaseIsClosed`, `TestSpareFileYieldsItsSpaceToARelease`, `TestExecutableHasASpareFileOnlyIfItCannotBeRereadOtherwise`.
