# A returning name loaded a plan's release ahead of its step

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** Ephemeral servers loaded v2 and left. After `rollback v1` and `deploy v2`, new servers under their names loaded v2 during the first step, although they were in the last.

**Cause.** `hasLostRelease` took them for canaries that had lost their disks, since it compared only the release name.

**Fix.** A load no longer counts once another release has become active after it. The first fix covered only a rollback, so the same happened after a later `publish`.

**Cost and limits.** None.

**Tests.** `TestReturningNameAwaitsItsStepAfterARollback` and `TestReturningNameAwaitsItsStepAfterALaterRelease` failed before their fixes. The simulation had exempted every such server from its checks of a step. It now exempts only an emptied canary, and only from the order.
