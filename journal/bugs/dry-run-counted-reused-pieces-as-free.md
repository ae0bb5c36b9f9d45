# A dry run counted reused pieces as free space

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A release reused a file of a rollback release. The dry run said that no node lacks space, and `publish` failed with `disk is full` at the origin.

**Cause.** The pieces of an evictable release were subtracted from the upload, and also added to the free space.

**Fix.** Reused pieces that only evictable releases have no longer count as free. A model that tested this showed a false shortage with two origins, since only a server's copy permits an eviction (`TestDryRunTakesNoOtherOriginForAServersCopy`).

**Cost and limits.** The command infers what is evictable from the record and the reports of the holders.

**Tests.** `TestDryRunCountsNoReusedPieceAsFreeSpace` failed before the fix.
