# A partitioned rack received twice its cap

**Found by.** A model, by reading, and then as an independent tester.

**How it showed.** A partition left each half of a rack with one origin. Each half elected a scheduler, and the uplink carried twice the cap. A site link did the same (simulated).

**Cause.** Each scheduler used the whole cap.

**Status.** Open. A fix was made and reverted.

**Attempt.** Each scheduler used the share of a cap that matched the share of its servers that reported, and the rack received 0.97 times its cap. Servers whose connection had closed held no share.
That [throttled healthy sites](stopped-servers-throttled-healthy-sites.md) behind stopped servers and [stalled the next release](permit-debt-stalled-the-next-release.md), which is worse. It also missed a partition that resets connections (1.82 times the cap), and servers that restart behind one (1.49, simulated).

**Why no share works.** A scheduler receives the same messages whether its silent servers are powered off, or follow another scheduler and another origin. The first case needs the whole cap, and the second a share.

**Rejected by reasoning.**

- The whole cap for a majority stops the other side, and also the survivors of a rack that is mostly down.
- A share of at least a half still halves healthy sites, and allows 1.5 times the cap.
- Exits that the trackers record cover neither a crash nor a power loss.

**Untried.** A share only for silent servers that a tracker still sees. That would cover partitions in which both sides reach the same trackers.

**Expected failure.** `TestCapsCoverBothSchedulersOfAPartitionedRack`: 2.00 times the cap of a rack uplink or a site link.
