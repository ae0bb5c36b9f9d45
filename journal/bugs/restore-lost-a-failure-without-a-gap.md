# A restored tracker lost a failure without a gap

**Found by.** A model, as an independent tester.

**How it showed.** A tracker restored from a backup omitted `server_failed` and the halt, and `events` had no `gap`.

**Cause.** A gap needed a restored command. Nothing outside the trackers' disks showed that a rollout had had further events.

**Fix.** Nodes store a checkpoint: the time of the newest rollout event that a majority of the trackers has saved. They report it when they connect, and a working majority whose logs lack that event records a gap.
Restored commands still cause one on an empty or restored disk, for nodes that have no checkpoint.

**Rejected by reasoning.**

| Criterion | Fault |
|---|---|
| Any restored disk | A data directory that was only moved would cause a gap. |
| The event's ID | The last event may be derived again, while earlier ones stay lost. |
| The newest event of any one tracker | A crash before the others have copied it would cause a gap. |

**Cost and limits.** A node rewrites its peer list after each rollout event, at most every 2 s. No gap marks the loss of only the last 2 s, or a loss that no node with an intact disk reports, unless a command was restored.

**Tests.** `TestGapFollowsARestoreThatLosesNoCommand`, with restarted nodes, and `TestGapIsRecordedOnlyForACheckpointThatTheLogLacks`.
