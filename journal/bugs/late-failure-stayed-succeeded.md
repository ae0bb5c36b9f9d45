# A release that failed after its bake stayed `succeeded`

**Found by.** A model, from the limits in the manual.

**How it showed.** `releases` said so while the health check failed on every server.

**Cause.** Only silence changed the outcome after the controller's success.

**Fix.** The outcome is `activation_failed` while most servers are unhealthy, and a command that replaces the release signs that.

**Cost and limits.** Nothing rolls back by itself, and no finite bake keeps such a release from spreading. An outage of the service's own dependencies looks the same.

**Tests.** `TestReleaseThatMostServersFailAfterItsSuccessHasFailed`, `TestDeadServicesAreNeitherDoneNorARollbackTarget`.
