# Emptied trackers voided a running retry

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** The trackers lost their disks during a repeated hook. It succeeded, but the server stayed failed and the rollout halted.

**Cause.** The restore revoked the grant in the servers' copy, which had already used the `retry-hook`.

**Fix.** The grant of a retry is restored as it was.

**Test.** `TestRunningRetryOutlastsTheDisksOfTheTrackers`.
