# At `--timeout`, the error omitted the failed file

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A hub refused one range, and the error often had only the timeout.

**Cause.** Later blocks waited for the digest of that range, and their bare error came first.

**Fix.** After a timeout, the error of a stalled read takes precedence.

**Cost.** None.

**Tests.** `TestTimeoutNamesTheFailedRangeWhileLaterOnesWaitForTheDigest`.
