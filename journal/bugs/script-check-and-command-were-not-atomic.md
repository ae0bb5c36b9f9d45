# The deployment script undid a later release

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A fix committed between the check of the script and its `rollback`, which withdrew it. So did a release that was staged during the last step. A rerun could stage its release again in the same way.

**Cause.** The script checked in one command and acted in another, and it ignored a later release that appeared during an uninterrupted run.

**Fix.** `rollback --from` and `publish --stage --unless-replaced` check their precondition on the record that they extend. The script uses both, and no longer looks for later releases itself.

**Rejected.** `rollback --previous` selects its target when it starts, so it would roll back the fix.

**Cost.** A failed release is not rolled back while another is staged or uploading; an operator decides.

**Tests.** `TestDeploymentScriptUndoesNoLaterRelease`, `TestRollbackFromAReleaseWithdrawsNoLaterOne`.
