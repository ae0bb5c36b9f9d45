# One tracker's restart reset every node's silence

**Found by.** A model, as an independent tester.

**How it showed.** 46 s after a server died, `remove-node --unreachable-for 30s` removed nothing.

**Cause.** The restarted tracker gave its uptime as the silence, and the merge took the minimum.

**Fix.** A snapshot marks that value as a lower bound, which yields to a tracker that has had a report.

**Cost and limits.** A node that reported only to the restarted tracker counts as silent for longer, until it reconnects.

**Tests.** `TestRestartOfOneTrackerDoesNotShortenASilence`.
