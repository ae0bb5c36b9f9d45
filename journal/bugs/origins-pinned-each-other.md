# Origins that evict at the same time delete a newer release than the oldest

**Found by.** A model, as an independent tester of [an earlier fix](pin-overrode-an-eviction-consent.md).

**How it showed.** Two full origins resumed together, kept v1 and deleted v2. A third had both, so nothing was lost.

**Cause.** Each pins the other's copy of v1 before its own eviction, and only a deletion ends that pin.

**Fix.** None; this is **open**, and no fix was attempted. It needs an order among origins, so that one withdraws its pin. A mistake there would let both delete the last copies.

**Cost and limits.** The pins last 3 minutes.

**Tests.** `TestOriginsThatPinEachOtherEvictTheOldestRelease` is an expected failure. It shows the cause in the lease table, not the race between processes.
