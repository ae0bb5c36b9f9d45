# On XFS, blocks that rollback releases shared did not count as evictable

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** A server stayed at `disk is full`, or deleted its newest rollback release and kept older ones.

**Cause.** Overlapping shared ranges were merged, as Btrfs requires. A clone of 1 MiB thus made the active release an owner of a whole extent.

**Fix.** On XFS, each block belongs to the ranges that contain it.

**Cost.** None.

**Tests.** `TestBlocksThatOnlyRollbackReleasesShareAreEvictableOnXFS`
