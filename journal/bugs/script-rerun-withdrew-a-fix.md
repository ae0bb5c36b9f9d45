# A rerun of the deployment script withdrew a staged fix

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The job of v2 was killed, v2 failed on a server, and an operator staged v3 with a canary. The rerun of the job rolled back to v1, which withdrew v3, or ended its upload.

**Cause.** The script looked for later releases only once its own was neither active nor staged.

**Fix.** If its release is already committed when the script starts, and another is staged or uploading, both then and at the failure, it does not roll back, and says so. A model that tested the first version, which looked only at the start, showed that a cancelled upload prevented the rollback (`TestDeploymentScriptRollsBackOnceALaterUploadHasEnded`).

**Cost and limits.** The operator then decides. A release that is staged during an uninterrupted run is still withdrawn, since it predates the failure, and the fleet needs the rollback.

**Tests.** A [precondition of `rollback`](script-check-and-command-were-not-atomic.md) has replaced this fix and its tests.

**Successors of deleted tests.** `TestDeploymentScriptRepeatsNoRollbackOverALaterUpload`, `TestDeploymentScriptUndoesNoLaterRelease`
