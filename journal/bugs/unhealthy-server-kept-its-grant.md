# A server that turned unhealthy early kept its grant

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After a tracker outage during the first hook of a rollback, the rest of the rack waited for a slot indefinitely.

**Cause.** Only a healthy report ended a grant.

**Fix.** A report of a finished activation with a failing health check ends it too.

**Cost and limits.** None.

**Tests.** `TestServerThatIsNeverSeenHealthyReturnsItsGrant`.
