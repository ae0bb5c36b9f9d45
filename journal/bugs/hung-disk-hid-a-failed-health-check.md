# A hung disk hid a failed health check

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** The disk of a plan's first server hung, and its service then failed. The server kept reporting `healthy`, the plan succeeded, and every server ran the release. `activate` promoted a staged release in the same way.

**Cause.** The goroutine that writes the activation history also applied the results of the health checks, and published them after the write. While it was blocked, the checks stopped, and the reports repeated the last result.

**Fix.** The goroutine of the checks applies each result to the published state itself. The other one stores those results when it can.

**Rejected.** Counting a server with a hung disk as unhealthy: that rolls back a good release whose service needs no disk.

**Cost.** A fault is reported before it is durable. A crash in between is itself a fault.

**Test.** `TestHealthIsReportedWhileTheDiskBlocksTheActivator`.
