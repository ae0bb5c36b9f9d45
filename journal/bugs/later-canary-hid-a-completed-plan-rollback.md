# A later canary hid the completion of a plan's rollback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan failed while one server was the canary of a later release. Every other server returned to the fallback, but `deploy` called the rollback incomplete, with `is_rolled_back` false.

**Cause.** Its wait required the fallback on every server, although a plan's rollback recalls no canary of a later release.

**Fix.** Such a canary completes the wait, unless it still runs the failed release or no server has returned. The message names it.

**Cost.** None.

**Test.** `TestRollbackOfAPlanEndsBesideACanaryOfALaterRelease`.
