# A holder's slow disk refused every rollback

**Found by.** A model, as an independent tester.

**Symptom.** The only holder read about 20 MB/s, and `rollback` reported at every attempt that no holder had confirmed an intact copy.

**Cause.** The reread's timeout was the estimate at 100 MB/s by which `publish` asks a further holder. Here its expiry was a refusal.

**Fix.** The timeout allows for 5 MB/s. Probes still detect a silent node, and four holders read at once.

**Cost.** If every asked holder's reads hang, the refusal takes 20 times as long. `--timeout` and `--skip-rehash` apply. A reread reports no progress, which would tell the two cases apart.

**Test.** `TestRollbackWaitsForTheRereadOfASlowDisk` checks the timeout.
