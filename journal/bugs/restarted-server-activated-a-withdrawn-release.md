# A restarted server activated a withdrawn release

**Found by.** A model, as an independent tester.

**How it showed.** After a confirmed rollback, servers that started without a tracker activated the withdrawn release: with a majority that lacked the rollback, with a rack that took returned servers for departed, and beside a removed tracker.

**Cause.** A majority of the servers sufficed, without the origins, and departed or silent ephemeral ones were omitted from it.

**Fix.** Agents, and trackers without a working group, need the same [quorum of the voters](../witnesses.md#rule) as a resumption. No voter is omitted.

**Cost and limits.** If every server restarts while the trackers and the origins are down, they download but do not activate until one returns.

**Tests.** `TestResumptionFindsEveryConfirmedRecord`, `TestColdStartOfEveryServerAwaitsTheOrigins`, `TestRolloutStartsFromOneServerWithoutTrackerAndOrigin`.
