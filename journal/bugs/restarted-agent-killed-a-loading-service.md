# A restarted agent killed a service that was loading

**Found by.** A model, as an independent tester.

**How it showed.** A hook started the service and exited. The agent was killed while it awaited the first health check, and killed the service at its next start.

**Cause.** The hook's ID stayed in the history until the health check passed, so the hook counted as interrupted.

**Fix.** The history gets another ID before the first check. That costs one write. A crash between the hook's exit and that write still ends the service.

**Regression.** A later tester froze the disk during that write. It used up `--hook-timeout`, so no check ran, and a good plan rolled back. Its time no longer counts.

**Tests.** `TestRestartSparesTheServiceOfAHookThatHasExited`, `TestSlowWriteAfterAHookTakesNoTimeFromItsHealthCheck`.
