# A discarded release's failures blocked the selected release of the same name

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Its servers never tried the selected `v2`, whose outcome was `activation_failed`.

**Cause.** Failures were inherited by the name that the server reported.

**Fix.** The controller gives a rollout the name that the record has for its position, which is `NAME~DIGEST` after the recovery.

**Cost and limits.** The record must still list the discarded release among its recent ones.

**Tests.** `TestFailureOfARenamedReleaseIsNotInherited`.
