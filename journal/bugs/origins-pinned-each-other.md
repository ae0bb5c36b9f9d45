# Origins that evict at the same time delete a newer release than the oldest

**Found by.** A model, as an independent tester of [an earlier fix](pin-overrode-an-eviction-consent.md).

**How it showed.** Two full origins resumed together, kept v1 and deleted v2. A third had both, so nothing was lost.

**Cause.** Each pins the other's copy of v1 before its own eviction, and only a deletion ends that pin.

**Fix.** An origin [marks its own copy](servers-evicted-last-copies.md) for the moment of its eviction, and pins no other. Two that find each other marked ask again after a random delay.

**Cost and limits.** If only those two have the release, one keeps it and evicts a newer one that another node confirms.

**Tests.** `TestOriginsThatEvictAtTheSameTimeDeleteTheOldestRelease`, `TestConcurrentEvictionsLeaveOneCopy`
