# The recovery of a tracker rolled back a plan that had succeeded

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The first server to reach the new tracker had joined after the success, and its hook had failed. The fleet returned to the previous release.

**Cause.** Only confirmed servers can show a success to a controller without state, and it decided before it had heard one.

**Fix.** While half of the servers are unheard, such a controller suspends the plan instead.

**Cost and limits.** A plan that has really failed then rolls back only once most servers have reported, or are cordoned.

**Tests.** `TestLateFailureRollsNothingBackAfterTheTrackersLoseASuccess`.
