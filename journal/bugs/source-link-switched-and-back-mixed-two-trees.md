# A source link that was switched and switched back mixed two trees

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** Two directories had shards of equal sizes and modification times. `latest` pointed at the second for 2 s of a publication, which succeeded with shards of both.

**Cause.** Each read opens the file by its path. Only the last listing compared inodes, and it saw the first directory again.

**Fix.** Each handle compares its inode number and change time with the listing. After a difference, the file is read a second time, so equal content still passes.
That alone missed one switch between two reproducible SquashFS images, whose inode numbers and change times are equal. The comparison now includes the device.

**Tests.** `TestContentDecidesWhereALinkWasSwitchedAndSwitchedBack`, `TestInodesOfTwoDevicesDiffer`.

**Cost.** None for an unchanged source.
