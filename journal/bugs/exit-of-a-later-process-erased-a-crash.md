# The clean exit of a later process erased a crash

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** An ephemeral canary was killed in its bake, and returned with another `--channel`. The plan halted. When that process exited cleanly, the halt ended.

**Cause.** A regression: `applyRemoval` took every departure for that of the observed process.

**Fix.** A departure ends no `PresenceLost`. Nor does it explain the empty disk with which that server returns to the channel, as another tester found.

**Cost.** If the leader learns of an ephemeral server's clean exit over a minute late, that failure stands until `cordon` or `clear-halt`.

**Tests.** `TestCleanExitOfALaterProcessEndsNoLoss` and `TestCleanExitOfALaterProcessExplainsNoEmptyDisk`.
