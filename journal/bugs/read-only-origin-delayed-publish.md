# A read-only origin failed `publish` late, and for another cause

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** After 48 s the error blamed the trackers. At `--timeout` it had no cause.

**Cause.** The origin waited 8 s for a record that it could not store, and each such attempt restarted the retry period.

**Fix.** The origin reports the error of its ledger within 0.5 s. A timeout names the earlier failures of the origins.

**Cost.** None.

**Tests.** `TestPublishNamesTheDiskOfAnOriginThatCannotStoreRecords`.
