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

**Why the trackers cannot decide it.** At most one side of a partition reaches them.

1. That side sees what it would if the other servers had lost power, and then it must use the whole cap, or healthy servers are throttled.
2. So the other side may use nothing.
3. That side sees what it would if the trackers and some servers were down. Then it must keep downloading, since no download may need a tracker.

The cap, the rate of healthy servers and the independence from trackers so conflict. The excess loses no data, is at most one cap for each side, and still yields to other traffic, whereas the alternatives stall a rollout without any partition.

**Expected failure.** `TestCapsCoverBothSchedulersOfAPartitionedRack` and `TestCapCoversServersThatRestartBehindAPartition`: 2.00 times the cap of a rack uplink or a site link.
