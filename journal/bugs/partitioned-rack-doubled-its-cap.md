# A partitioned rack received twice its cap

**Found by.** A model, by reading, and then as an independent tester.

**How it showed.** A partition left each half of a rack with one origin. Each half elected a scheduler, and the uplink carried twice the cap. A site link did the same (simulated).

**Cause.** Each scheduler used the whole cap.

**Fix.** A scheduler uses the share of a rack's cap that matches the share of its servers that report, and likewise for its group and the site links. The shares of all schedulers add up to at most one. The rack now receives 0.97 times its cap.

**Cost.** A server that is down looks like one behind a partition, so capped rollouts are slower by the share of such servers. The exception is a server whose connection closed while it was reporting, until its scheduler is replaced.
If such a server restarts behind a partition, its share is used twice.

**Rejected.** Giving the whole cap to a majority would stop the other side.

**Tests.** `TestCapsCoverBothSchedulersOfAPartitionedRack`, `TestRackUsesItsWholeCapAfterServersExit`. In the trace `isolated_leader`, one of two servers now gets half of the cap.

**Expected failure.** `TestCapCoversServersThatRestartBehindAPartition`: 1.49 times the cap, if two of four servers restart (simulated).
