# A disk below 100 MB/s never confirmed a copy

**Found by.** A model, as an independent tester.

**How it showed.** Full servers stayed at `disk is full`, and had a slow origin or each other reread a rollback release without end.

**Cause.** The requester cancelled a reread after a fixed time for its size, and the next attempt began again.

**Fix.** Each timeout multiplies the next one for that node by 4, up to 1,024 times the first.

**Other options.** Without a timeout, a node that answers probes while its reads hang would keep the requester from asking another.

**Cost.** The cancelled reads are wasted, once for each requesting process.

**Tests.** `TestSlowDiskConfirmsItsCopyAtALaterAttempt`.
