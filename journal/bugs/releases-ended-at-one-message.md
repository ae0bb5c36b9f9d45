# `releases` omitted records that the trackers had

**Found by.** A model, with a checker of random histories on real processes.

**How it showed.** With three channels and 415 records, `releases` covered only about the newest 290.

**Cause.** A tracker answered with one message of up to 4 MiB, and version 4 records are larger than earlier ones.

**Fix.** The request has an upper bound, and `releases` repeats it until it has the trackers' whole ledgers.

**Cost and limits.** Up to 16 MiB from each tracker. After the loss of every tracker's disk, nodes still supply only the newest 4 MiB. Forks are detected from the newest record's lineage, so no ledger's size affects that.

**Test.** `TestListAllRecordsExceedsOneMessage`.
