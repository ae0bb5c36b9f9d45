# An origin with a failed disk counted as ready, and as a holder

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** An origin's file system had become read-only, or failed every request. It refused each `publish`, but `/readyz` and `rackswarm_fleet_ready_origins` raised no alert. A `rollback` to a release that only it held exited with 0, and the fleet stalled. So it did with a hung disk.

**Cause.** The disk probe ignored errors. The search for nodes that have a release between them also asked an origin that was not ready.

**Fix.** `EIO` or `EROFS` from the probe makes an origin not ready, with that reason, until a probe succeeds. Such an origin is no holder for `rollback` or `releases`. Nor is a server whose probe fails or hangs, which has the same fault. A full origin evicts nothing because of its copy, but can still refill from it.

**Other options.** A read-only origin could apply the record from memory and serve the release, but a disk in that state often fails reads too.

**Cost and limits.** A rollback to a release that only such a node holds is refused until its disk is repaired. The probe runs every 2 s.

**Tests.** `TestOriginWithAReadOnlyDiskIsNeitherReadyNorAHolder`, `TestServerWithAReadOnlyDiskIsNoHolderForARollback`, `TestUploadEvictsNothingThatOnlyAReadOnlyServerKeeps`, `TestProbeReportsOnlyAFailedOrReadOnlyDisk`.
