# An ordinary revert was reported as waiting for a missing release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A server held v1 and reverted within seconds. `deploy` and the audit log said that the revert waited for v1, "which a reachable node must hold".

**Cause.** That text applied to every due revert, and the first report of a failure precedes the reread.

**Fix.** It applies only if the server lacks the release.

**Cost.** None.

**Test.** `TestRevertReportsAMissingHolderOnlyForAReleaseThatTheServerLacks`.
