# On a full Btrfs volume, a clean restart counted as a crash

**Found by.** A model, as an independent tester.

**How it showed.** After an activation on a full volume, SIGTERM and a restart rolled back a good plan.

**Cause.** The first write swapped the spare file, which needs no new block, with the ordinary history. That is copy-on-write, so no later write succeeded, and the clean exit was not stored.

**Fix.** On Btrfs, a second spare takes the place of the ordinary file, and the two spares alternate.

**Cost.** 64 KiB more for each such file on Btrfs.

**Tests.** `TestWriteFileWithReserveSucceedsRepeatedlyOnAFullBtrfs`.
