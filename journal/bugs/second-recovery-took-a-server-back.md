# A second recovery took a server back to the fallback

**Found by.** A model, as an independent tester.

**How it showed.** A server kept the release of a replaced plan after one recovery, and loaded the fallback after a second.

**Cause.** The second move overwrote the fallback's `continued_position` with a position above the server's.

**Fix.** Each recovery carries the [ranks](recovery-took-a-canary-back.md) of the earlier ones forward.

**Cost and limits.** Those of the ranks.

**Tests.** `TestRecoveriesMoveOnlyServersWithDiscardedReleasesToTheFallback`
