# `rotate-key` named a release that its plan had rolled back

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After `deploy v2 --on-failure rollback` had returned every server to v1, `rotate-key` printed that v2 stays active.

**Cause.** It printed the signed active release. A plan's rollback is in the controller's state until the next command for that channel.

**Fix.** It resolves the record as a dry run does, and omits the line if no tracker reports the plan's state.

**Cost.** One more request to a tracker, if the active release has a plan with a fallback.

**Test.** `TestDeployReportsItsRollbackOnceThatHasEnded`.
