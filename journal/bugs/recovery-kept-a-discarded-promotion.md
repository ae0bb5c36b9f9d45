# A recovery left servers on a release that only the discarded history had promoted

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A site that was cut off promoted a staged release, or added canaries. After a recovery that selected the other history, its servers kept that release although they were no canaries.

**Cause.** A promotion and a new canary keep the position of the staged release, so the record's moves ranked those servers above the active release.

**Fix.** A rank applies only if the server has a candidate at or above it. In the selected history, only a canary passes the active release.

**Cost.** A canary whose labels no longer match its selector returns to the active release at a recovery that moves it, as in earlier versions.

**Open.** Another model, as a tester, found two more routes with real processes. No fix was attempted. Both need the record to say which servers the selected history has made canaries of each ranked release.

- A withheld release of a plan is a candidate above the rank, so such a server keeps the discarded promotion until its step (`TestServerLeavesADiscardedPromotionDuringAPlan`).
- An ephemeral canary that was absent when another release was staged has no such candidate, and goes back (`TestCanaryThatTheRecordOmitsKeepsItsReleaseAfterARecovery`).

**Test.** `TestServerLeavesAStagedReleaseThatOnlyADiscardedHistoryHasActivated`.
