# A plan ignored an unhealthy canary of its own release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary that had run the staged release for over a minute failed its health check during step 1. The plan went on.

**Cause.** `deploy` gives the release a new position, and the controller recorded failed checks only at open positions.

**Fix.** It also records them at a position whose failures an open rollout inherits, and restores that entry from the report after lost tracker disks.

**Cost and limits.** A crash of a canary after its minute of observation still does not count until its step.

**Tests.** `TestUnhealthyEarlierCanaryFailsThePlan`.
