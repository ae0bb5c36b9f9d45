# A bad sector on a read-only disk stopped the agent

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** The agent exited with `input/output error` for its peer list, which is a cache.

**Cause.** The probe that tells a bad sector from a failing device writes a page, so it failed on every read-only file system.

**Fix.** After `EROFS`, the probe reads up to eight other files from the device. One success shows that it works.

**Cost.** None.

**Not done.** Accepting `EROFS` alone would take a failing ext4 device, which turns read-only, for a bad sector.

**Tests.** `TestStateFileWithABadSectorCountsAsDamagedOnAReadOnlyDisk`
