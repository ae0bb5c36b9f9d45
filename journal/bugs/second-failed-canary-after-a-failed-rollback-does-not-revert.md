# After a failed rollback, a server does not revert from its second failed canary release

**Found by.** A model, in a unit test of another fix. It has not been repeated on real processes.

**Symptom.** `rollback v1` fails on a server, which reverts to v2. It also reverts from the canary release v3. The canary release v4 replaces v3 and fails, and the server stays on it.

**Cause.** `dropObsoleteFailure` forgets the failure once v3 is no candidate. `selectFallback` accepts the withdrawn v2 only below a failure, and the controller blocks v1.

**Fix.** Open, and not attempted. `selectFallback` could accept the running release whenever the rollback that has withdrawn it is blocked, but a halt also blocks a rollback that has not failed on the server.

**Test.** `TestSecondFailedCanaryRevertsAfterAFailedRollback`, an expected failure.
