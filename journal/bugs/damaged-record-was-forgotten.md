# A second restart hid a damaged record

**Found by.** A model, by reading the detection of restores.

**How it showed.** In a test, a server lost its newest record to a damaged file, received an older one from a peer, and restarted. It then counted as an intact witness, so trackers without disks could resume without a confirmed command.

**Cause.** The damage was inferred at each start from the damaged file being the last one written. Any later record removed that evidence.

**Fix.** The node empties and syncs its `inode` file, as after a restore, and fills it again once it has caught up.

**Cost.** One sync at such a start.

**Test.** `TestDamagedNewestRecordIsRememberedUntilARecordIsConfirmed`.
