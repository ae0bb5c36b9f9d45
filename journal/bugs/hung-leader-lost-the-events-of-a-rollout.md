# A leader with a hung disk loses the events of a rollout (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** The leader's disk hangs, and two releases are published in the 2 s until another member leads. The audit log has both commands, but no start, result or `gap` for the first.

**Cause.** Only a leader derives rollout events, and this one applies its entries after its term. The next leader derives a result only for a rollout that is running, or whose start is in the log.

**Rejected.** By reasoning only: to derive the start and result of every ended rollout in the controller's state. After an upgrade or a loss of the logs, that would post old rollouts as new ones. Commands return from the ledger then, so their events do not tell the cases apart.

**Tests.** `TestNewLeaderRecordsARolloutThatStartedAndEndedBeforeItsFirstView`, an expected failure that shows the cause.
