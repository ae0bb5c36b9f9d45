# An agent that was cut off followed a withdrawn rollback

**Found by.** A model, as an independent tester.

**How it showed.** It switched to v1 25 s after `rollback v3` had committed on the other side.

**Cause.** Isolation withholds every release except a rollback.

**Open.** No fix was implemented. The server cannot know of the second rollback, and withholding the first would keep every isolated server on a release that it knows to be withdrawn.

**Cost and limits.** It follows the second once the link returns.

**Tests.** Expected failure: `TestIsolatedServerFollowsNoRollbackThatMayBeWithdrawn`.
