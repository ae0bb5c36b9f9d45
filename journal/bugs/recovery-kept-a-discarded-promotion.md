# A recovery left servers on a release that only the discarded history had promoted

**Found by.** Two models, as independent testers, with real processes.

**Symptom.** A site that was cut off promoted a staged release, or added canaries. After a recovery that selected the other history, its servers kept that release although they were no canaries.

**Cause.** A promotion and a new canary keep the position of the staged release, so the record's moves ranked those servers above the active release.

**Failed.** The first fix applied a rank only if the server had a candidate at or above it. The withheld release of a plan is such a candidate, so those servers kept the promotion until their step. And a canary that was absent when another release was staged, or whose labels no longer matched, has none, so it went back.

**Fix.** The recovery finds which histories can have activated each staged release. If only a discarded one can, the release gets no rank. If none of those can, its rank applies to every server, and the record lists that move twice. The test for a candidate remains for the rest.

**Cost.** One more move for each staged release. Agents of earlier versions disregard the repetition, so such a canary of theirs still goes back.

**Open.** Both histories have activated one staged release, and the record no longer lists the canaries of the selected one. All of those servers report the same position, so they all keep the release during a plan, or all go back beside a later staged release.
Selectors in each move would decide it. But a publisher of an earlier version drops a new field, and the trackers then refuse its commands, a rollback too, for changing another channel.
`TestServerLeavesADiscardedPromotionOfACanaryReleaseDuringAPlan` and `TestOmittedCanaryKeepsAReleaseThatBothHistoriesHaveActivated` are expected failures.

**Tests.** `TestServerLeavesAStagedReleaseThatOnlyADiscardedHistoryHasActivated`, `TestServerLeavesADiscardedPromotionDuringAPlan`, `TestCanaryThatTheRecordOmitsKeepsItsReleaseAfterARecovery` and `TestOmittedCanaryKeepsOnlyAReleaseThatNoDiscardedHistoryHasActivated`. With real processes: `TestServersLeaveADiscardedPromotionBeforeTheirStep`, `TestRemovedCanaryKeepsItsReleaseAfterARecovery`.
