# A canary reverted to the release that a plan's rollback had withdrawn

**Found by.** A model, as an independent tester.

**Symptom.** A server of v2's plan became a canary of v3. The plan rolled back during that hook, which then failed. The canary loaded v2, and only then v1.

**Cause.** The fallback was selected once, at the start of the attempt. A plan's rollback can start later, and yet have a position below the canary's, so it does not supersede the attempt.

**Fix.** The fallback is selected again if a rollback below the current release has withdrawn it, until the revert starts.

**Cost.** None.

**Test.** `TestCanaryRevertsToNoReleaseThatAPlanWithdrawsDuringItsHook`.
