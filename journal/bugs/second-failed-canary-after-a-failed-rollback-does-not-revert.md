# After a failed rollback, a server did not revert from its second failed canary release

**Found by.** A model, in a unit test of another fix.

**Symptom.** `rollback v1` fails on a server, which reverts to v2. It also reverts from the canary release v3. The canary release v4 replaces v3 and fails, and the server stays on it.

**Cause.** `dropObsoleteFailure` forgets the failure once v3 is no candidate. `selectFallback` accepts the withdrawn v2 only below a failure, and the controller blocks v1.

**Fix and cost.** Those of [the retry after a failed rollback](retry-reverts-to-a-failed-rollback.md), which has the same cause.

**Test.** `TestSecondFailedCanaryRevertsAfterAFailedRollback`.
