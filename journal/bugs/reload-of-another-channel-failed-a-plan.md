# The reload of one channel rolled back another channel's plan

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** While `default` baked, a good release of another channel reloaded the shared service for 20 s. The health check of `default` failed three times, and its good plan rolled back.

**Cause.** A drain and a reload stop the whole service, but only the channel's own suspended its checks.

**Fix.** A failed check that overlaps another channel's drain or hook makes the server `failing`, and never `unhealthy`. So it finishes no step until a check passes, and the failures count again when that hook ends.

**Rejected.** Suspending the checks would let a bake end without one.

**Cost.** A bad release is detected later, by at most the other channel's hook timeouts. If the other release leaves the service down, both fail, since the check cannot tell which is the cause.

**Test.** `TestFailedChecksCountOnlyAfterTheReloadOfAnotherChannel`.
