# A resumed follower repeats events after the trackers lose their disks

**Found by.** A model, as an independent tester.

**How it showed.** `events --follow --after ID` appended events that the audit log already had.

**Cause.** An emptied tracker records the restored commands first, and derives the events of the active rollouts again after them. `--after` cuts at an index.

**Status.** Open. The follower cannot tell these two histories apart:

1. `publish`, `rollout_succeeded`, `limit`. The follower stops, and every tracker loses its disk.
2. `publish`, `limit`. The follower stops, the rollout succeeds, and every tracker loses its disk.

Both leave the same records, the same releases on the servers, and the same argument of `--after`. The first must omit `rollout_succeeded`, and the second must print it. The same holds for a `server_failed`.
Only the lost logs had the order. The nodes' checkpoint gives the time of one event, and not of each.

**Choice.** A repeated event has its ID and follows a `gap`, so a reader can remove it. An omitted failure could not be recovered.

**What would fix it.** A copy of the log on the nodes, or an option that reads the follower's own file. Both are new features.

**Tests.** `TestResumedFollowerSkipsARolloutEventThatIsDerivedAgain` is an expected failure. It shows the cut, not the loss of the disks.
