# A returning name loaded a plan's release ahead of its step

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** Ephemeral servers loaded v2 and left. After `rollback v1` and `deploy v2`, new servers under their names loaded v2 during the first step, although they were in the last.

**Cause.** `hasLostRelease` took them for canaries that had lost their disks, since it compared only the release name.

**Fix.** A load no longer counts once a rollback to another release has followed it.

**Cost and limits.** Only a rollback that the record still lists withdraws the load. A later `publish` or `activate` does not.

**Test.** `TestReturningNameAwaitsItsStepAfterARollback` failed before the fix.
