# A command for a later release ended the halt of an earlier one

**Found by.** Two models, as testers.

**Symptom.** `clear-halt` for the active release also cleared the failures of a replaced rollback. A canary step erased those of an earlier canary release, which then failed on 7 of 8 servers.

**Cause.** Servers can still activate both kinds. `clear-halt` applied to the whole channel, and the log of attempts dropped a release that was no longer staged.

**Fix.** `clear-halt` does not apply to a replaced rollback, and the log keeps earlier canary releases.

**Cost.** A rollback whose halt was cleared halts again once it is replaced, on servers that never ran it.

**Tests.** `TestClearHaltDoesNotApplyToAReplacedRollback`, `TestLogKeepsTheFailuresOfAnEarlierCanaryRelease`.

**Successors of deleted tests.** `TestCanaryFailureOutlastsRemovalAndRestaging`, `TestLaterReleaseHidesNoHalt`
