# A resumed follower repeated expired events

**Found by.** A model, as an independent tester.

**How it showed.** A tracker was down while the others dropped their oldest events. It returned after `events --follow --after ID` had started, which then printed 346 old events again.

**Cause.** `--after` and `--since` applied only to the first batch.

**Fix.** Later batches omit what was recorded before the last missing predecessor up to `ID`, or before `--since`. A cut at the time of `ID` itself was rejected: after lost disks it would omit events that the follower has never seen.

**Tests.** `TestFollowerOmitsOnlyExpiredEventsOfAReturningTracker`.
