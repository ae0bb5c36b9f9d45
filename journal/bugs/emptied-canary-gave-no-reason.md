# An emptied canary waited without a reason

**Found by.** A model, as an independent tester.

**How it showed.** While the only other holder of its release was down, it had no `current`, and `status` showed an empty reason.

**Cause.** The search for a holder reported only that there was none.

**Fix.** The reason names the node that may hold the release.

**Cost.** None.

**Tests.** `TestEmptiedCanaryNamesTheNodeThatMayHoldItsRelease`.
