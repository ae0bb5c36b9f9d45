# Tests waited for a status that lasts only a moment

**Found by.** A model, which ran `test/order` under CPU load and on builds with injected delays.

**How it showed.** `TestServerThatIsNotUpgradedIsReportedAndAwaited` timed out once in three runs without any injected delay, at `agent-5 has its verified bytes without a download`. That server had resumed 105 of 289 pieces, and its peer 102.
With 1.2 s before each step, `TestEmptiedTrackerAndNewNodesStartNoHistory`, `TestRecoveryKeepsTheStagedReleaseOfTheSelectedHistory` and `TestHaltOutlastsARecoveryThatMovesItsRelease` timed out at `status shows agent-N`.

**Cause.** Each polled for a condition that stops holding:

- The rolling upgrades required `verified_bytes - downloaded_bytes` to reach the bytes from before the restart. One duplicate, or one piece of another release, makes that false for good. Which of the two preceded the first poll of the failed run is not known.
- Five tests waited for a server's name in the text of `status`. That names a healthy server only while it is catching up.

**Fix.** The log line `release opened` has `held_bytes`, counted before the release joins the swarm. The upgrade tests compare that value, and `verified_bytes`, with the bytes from before the restart. The five tests wait until `status --json` lists the server as reachable.

**Cost and limits.** One more field in a log line.

**Tests.** `requireResumed` and `waitUntilReachable` in `test/order`.
