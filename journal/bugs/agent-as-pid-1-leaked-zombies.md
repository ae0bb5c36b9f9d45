# The agent leaked zombies as PID 1

**Found by.** A model, as an independent tester.

**How it showed.** In its container, each health check with an orphan left a zombie: 29 after 31 checks.

**Cause.** PID 1 inherits orphans, and the agent waited only for its own children.

**Fix.** As PID 1, `agent` runs itself as a child, forwards signals and reaps every process.

**Rejected.** By reasoning: reaping in the agent itself, which would take the exit codes of its hooks; and an init program in the image, which does not help other images.

**Cost.** One more idle process in the container.

**Tests.** `TestAgentAsPID1ReapsOrphansAndStopsCleanly`.
