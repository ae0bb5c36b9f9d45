# `--wait` never ended once a release that had succeeded was unhealthy

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** It timed out without `failed_servers`, while `status` listed every server as failed.

**Cause.** Unhealthy servers counted as unavailable, which neither completes nor fails a wait.

**Fix.** It ends as `activation_failed` once they exceed `--max-unavailable`, or no other server remains.

**Cost and limits.** A wait no longer outlasts a temporary outage of the service.

**Tests.** `TestUnhealthyServerIsNotDone`, `TestDeadServicesAreNeitherDoneNorARollbackTarget`.
