# A spare file blocked the repair of a running executable

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** On ext4 with `data=journal`, a damaged executable that ran stayed under `current` with `disk is full`, although its unused spare file had the space for the copy. The spare file of the active release blocked a rollback to a running executable in the same way.

**Cause.** [Spare files](running-executable-blocked-rollback.md) yielded only to a reservation, and a copy reserves nothing. That fix introduced the bug.

**Fix.** The check before any copy removes the spare files if the copy then fits. A reread that can use its own spare file keeps them.

**Regression.** A second tester found that the copy at the close of a release then removed the spare file of a second running executable, which blocked a rollback. The close now uses each spare file first. A third found that this left none although the disk had space, so a process that started later from the old path blocked the rollback. The close now allocates them again if they fit beside the reserve. A fourth found that the closed release then took the only space for one from the active release, which blocked the rollback to that. An activated release now removes the spare files of closed ones if its own then fits.

**Cost.** A repair on a nearly full disk removes the spare files of rollback releases too, as a download does. So does the copy at the close for an executable without one. With space for one spare file, a process that starts from a closed release has none.

**Tests.** `TestSpareFileYieldsItsSpaceToTheCopyForARepair`, `TestSpareFileOfTheActiveReleaseYieldsItsSpaceToTheCopyOfARunningExecutable`, `TestCopyAtTheCloseTakesNoSpareFileOfAnotherRunningExecutable`, `TestCloseOnADiskWithSpaceLeavesASpareFileForTheRollback`, `TestSpareFileOfAClosedReleaseYieldsToThatOfTheActiveOne`.

**Related.** The spare file of the active release likewise blocked the copy for a rollback to another running executable. The same fix covers that.
