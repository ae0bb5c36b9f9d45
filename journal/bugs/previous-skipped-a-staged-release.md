# `rollback --previous` skipped a release that was staged again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After v1, v2 and v3, and `publish --stage` of v2, `rollback --previous` activated v1.

**Cause.** `rollback` refuses the staged release, and `findRollbackTarget` took that for a release without a holder.

**Fix.** The search stops there, and names `activate`. That also applies to `rollback_target`.

**Cost.** The operator needs a second command.

**Test.** `TestPreviousReleaseIsNotSkippedWhileItIsStaged`.
