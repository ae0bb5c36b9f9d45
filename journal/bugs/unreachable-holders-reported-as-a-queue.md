# A server that reached no holder said that it waited for its turn

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A firewall dropped the packets between a server and both holders, its rack peer and the origin. It still reached the scheduler. Its reason stayed `waiting for its turn behind other transfers`, although no transfer ran.

**Cause.** The scheduler judges a supplier by its leases. It grants none for pieces that the rack already holds, so the origin still counted as working.

**Fix.** The server disregards the scheduler's answer if a neighbor fails, and a whole direct import since its last piece has found no source with a missing piece. It then says `no reachable peer holds`.

**Rejected on paper.** A failing neighbor alone proves nothing: a server beside a crashed rack peer can be queued for the origin.

**Cost and limits.** Only the reason changes, not the schedule. It changes after a neighbor's timeout and one direct import. That import samples its sources, so a queued server beside a failing neighbor can get the new reason if the sample misses every holder.

**Test.** `TestStallWithoutAReachableHolderIsNoQueue`.
