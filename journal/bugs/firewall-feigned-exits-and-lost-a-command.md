# A firewall feigned exits, and a confirmed rollback was lost

**Found by.** A model, as an independent tester.

**How it showed.** Behind a firewall that resets connections, or a proxy that accepts them, running servers counted as exited. The origin alone confirmed a rollback. An emptied tracker then resumed from those servers while the origin was down.

**Cause.** Emptied trackers took a server that had kept running for proof that no command had been confirmed without the servers. That relied on the tracker's probe.

**Fix.** Emptied trackers await every origin again, and use no [rule](../witnesses.md#rule) that depends on an exit. No better probe exists: a killed proxy looks exactly like a killed node.

**Cost and limits.** Emptied trackers with a dead origin need `trackers recover`. A restarted server, or a tracker on a block snapshot among running servers, [still relies on exits](../witnesses.md#what-no-system-can-do).

**Tests.** `TestResumptionFindsEveryConfirmedRecord`, `TestQuorumAtEachThreshold`, `TestOnlyIntactDisksResumeWhileTheOriginIsDown`, `TestReplacedTrackerNamesADeadOriginAndWaitsForARecovery`.
