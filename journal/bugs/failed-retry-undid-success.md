# A failed retry turned `succeeded` into `activation_failed`

**Found by.** A model, as a lead; reproduced with real processes.

**Symptom.** `clear-halt` had excused one server of four. Its `retry-hook` failed, and `releases` then listed the release as failed, with a rollback target.

**Cause.** A completed report stays open for 10 minutes for absent servers, and the retry reopened it.

**Fix.** In a completed report, an excused server stays so until it succeeds. The wait of `retry-hook` still fails.

**Cost.** One field in the stored report.

**Tests.** `TestFailedRetryOfAClearedServerKeepsTheRolloutCompleted`.
