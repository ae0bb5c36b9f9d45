# On a full Btrfs volume, a clean restart counted as a crash

**Found by.** A model, as an independent tester.

**How it showed.** After an activation on a full volume, SIGTERM and a restart rolled back a good plan.

**Cause.** The first write swapped the spare file, which needs no new block, with the ordinary history. That is copy-on-write, so no later write succeeded, and the clean exit was not stored.

**Fix.** On Btrfs, a second spare takes the place of the ordinary file, and the two spares alternate.

**Cost.** 64 KiB more for each such file on Btrfs.

**Tests.** `TestWriteFileWithReserveSucceedsRepeatedlyOnAFullBtrfs`.

**Still open.** A second tester showed the same on real processes once small files had also used up the metadata space, which the swap of the spares needs. The expected failure `TestCleanExitThatAFullDiskCannotStoreIsNoCrash` shows the cause. Two fixes were rejected by reading, and neither was tried:

- The write could delete `metadata-reserve`. Another writer would take that space, which the switch of a rollback needs.
- The controller could ignore the crash of a server that follows a clean exit. That would also hide a real crash of an earlier process that no tracker has heard of, unless the report said which process has crashed.
