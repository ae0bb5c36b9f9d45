# An ephemeral server alone confirmed a command

**Found by.** A model, as an independent tester.

**How it showed.** All other nodes were stopped. A pod joined, confirmed `pause` and left. After the tracker's disk was replaced, the pause was gone.

**Cause.** Any copy sufficed once every other node had exited.

**Fix.** An ephemeral server is no [voter](../witnesses.md#rule).

**Cost and limits.** In a fleet of only ephemeral servers, commands end as `unknown` while no origin runs. They still reach the servers.

**Tests.** `TestEphemeralServersConfirmNothing`, `TestNodeCountsOnlyOnceAConfirmedRecordNamesIt`.
