# `rollback NAME` was refused after a plan's automatic rollback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After `deploy --on-failure rollback` had returned the fleet to v2, `rollback v1` failed with "none of the nodes that last held it confirms", until another command committed a record.

**Cause.** The holder check waited for reports at the position of the active release. That of a plan's rollback follows the plan's record, and no record has it.

**Fix.** `getRetentionPosition` uses the position of the plan's record for such a rollback.

**Cost.** None.

**Test.** `TestRetentionPositionAfterAPlanRollbackIsThatOfARecord`.
