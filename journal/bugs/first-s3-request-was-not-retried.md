# An outage at the first request failed `publish s3://`

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** 503 for 45 s failed the command within 11 s. One response with 522 or 408 failed a read.

**Cause.** The request that finds the region had only the retries of the SDK, which also decided what is temporary.

**Fix.** That request is repeated once the store has answered with a temporary status. Those statuses are the same for every source.

**Cost.** None.

**Tests.** `TestFirstRequestAndRareStatusesOutlastAnOutage`.
