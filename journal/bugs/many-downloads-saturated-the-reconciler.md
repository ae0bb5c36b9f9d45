# Hundreds of downloads saturated the reconciler

**Found by.** A model, which ran the reproduction of [an earlier bug](many-channels-overloaded-the-scheduler.md) again.

**How it showed.** Twelve new servers with 450 channels of 60 kB shared 8 cores. The median one had activated no channel after 70 s with `c0ddc4a6`, nor after about 55 s with `51aeb0c2`, when that run was stopped.

**Cause.** Each received manifest starts a pass over all channels, and passes were only 22 ms apart. A pass wakes every activator, makes every replica without a manifest read the disk, and causes a report.
That work took over half of the CPU samples, and the swarm 12%. A server received about 4 manifests a second. The scheduler serves smaller contents first, so the pieces waited for the manifests.

**Fix.** A node with over 100 replicas adds 2 ms for each download to the pause after a pass, up to 1 s. Only that value was tried.
Measured in three runs, a tenth of the channels was active after 40 to 46 s. The one run that continued had all 450 after 84 s.

**Cost.** While hundreds of downloads are incomplete, each pass of a new record, such as a rollback, can wait up to 1 s. That also holds for stalled downloads, and after a restart until the releases are open. Neither delay was measured.

**What remains.** The link would carry the data in under a second. A pass, the scheduler and the piece picker still visit every content, and a scheduler was silent for up to 8 s.

**Test.** `TestPassGapGrowsWithTheDownloadCount` checks the pause, not the throughput.
