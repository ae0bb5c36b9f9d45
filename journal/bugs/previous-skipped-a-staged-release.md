# `rollback --previous` skipped a release that was staged again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After v1, v2 and v3, and `publish --stage` of v2, `rollback --previous` activated v1. So it did after a plan had rolled back to a staged v2 with a canary, and `rollback v2` was refused.

**Cause.** `rollback` refuses the staged release, and `findRollbackTarget` took that for a release without a holder. The withdrawal of the staged release also rejected the active one with its name.

**Fix.** The search stops there, and names `activate`. That also applies to `rollback_target`. A release that is both active and staged counts as the active one.

**Cost.** The operator needs a second command.

**Tests.** `TestPreviousReleaseIsNotSkippedWhileItIsStaged`, `TestPreviousReleaseOfAPlanThatHasRolledBackToTheStagedOneIsTheActiveOne` and `TestRollbackAcceptsAStagedReleaseOnlyIfItIsActiveToo`.
