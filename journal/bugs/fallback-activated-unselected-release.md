# Servers switched to releases that their record did not select

**Found by.** A model, with a checker of recorded histories, in 4 of 13 runs. Another found the step backwards.

**Symptom.** A halted canary took the active release. Just after `uncordon`, a server took a rollback that two releases had replaced. During a pause, a server that had lost `state/` went back from v3 to an old rollback.

**Cause.** The fix for missed rollbacks took any earlier release above the server's history whenever the selected one was blocked, or merely not yet reread. An empty history is below everything.

**Fix.** The fallback applies only while the selected release is paused, cordoned or halted, and only to a rollback that withdrew the running release, or to a server without any release. A process also ignores a replaced canary release that it knows it never activated.

**Cost.** A server that missed a rollback keeps the withdrawn release while it downloads the next, and a halted canary stays behind the active release, both as in the last released version.

**Rejected.** By reasoning: no fallback at all. A confirmed rollback must reach a paused or cordoned server.

**Tests.** `TestServerThatMayActivateTheSelectedReleaseSkipsAReplacedRollback`, `TestHaltedCanaryKeepsItsRelease`, `TestServerWithoutAHistoryFollowsNoReplacedRollback`, `TestRunningServerTakesNoEarlierCanaryRelease`; `TestRollbackToALaterReleaseIsAFallbackOnlyAfterARollback`, for the correction of a mistaken rollback, which the first fix dropped.

**Remaining alarms.** The checker demanded that every switch follows the server's newest record, which is stricter than the promise of order. Three later alarms were each a confirmed rollback that a server followed while two failed hooks halted the next release. A second model read those histories, agreed, and wrote the checker's new rule, which allows only that case and still applies the rules for cordons and pauses.

**Successors of deleted tests.** `TestHaltedCanaryTakesTheActiveRelease`, `TestHaltedReleaseIsNoFallback`, `TestPausedServerFollowsAMissedRollbackToALaterPublication`
