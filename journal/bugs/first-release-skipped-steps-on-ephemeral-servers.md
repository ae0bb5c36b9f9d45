# A first release on ephemeral servers succeeded after one server

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy` exited with 0 on 1 of 8 servers. Under `publish`, 7 of a rack's 8 servers drained at once.

**Cause.** No step waited for an ephemeral server without a release, and in a first release that is every server.

**Fix.** The controller no longer knows which servers are ephemeral. A server without a release is pending, unless the leader saw it join after the command and the channel has an earlier release. It then counts as down until its grant.

**Not chosen.** Counting every server without a release as down. A first release would then succeed on half of a rack, and the other half would drain at once.

**Cost and limits.** Continuous autoscaling can delay a channel's first release. After an election, a step also waits for the servers that joined before it.

**Tests.** `TestFirstReleaseOnEphemeralServersPassesEveryStep`, `TestServerThatJoinsDuringAStepDoesNotDelayIt`, `TestRandomPlansReachTheRightResult`, of which 7 of 24 seeds failed before the fixes of the controller.
