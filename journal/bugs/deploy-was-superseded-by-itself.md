# `deploy` reported that its own release had superseded its rollback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** While `deploy` awaited its plan's rollback, a cut-off tracker was recovered alone. The command ended as `superseded` instead of `activation_failed`.

**Cause.** The watch moved to the recovered tracker, which had not seen the rollback. Any other active release counted as a successor.

**Fix.** The plan's own selection of its release is no successor. The command ends as `activation_failed`, and says that the trackers no longer know the rollback.

**Cost.** None.

**Test.** `TestRollbackOfAPlanIsNotSupersededByThatPlan`.
