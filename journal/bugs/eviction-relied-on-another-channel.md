# An eviction relied on a server of another channel

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** v1 had been promoted from `staging` to `prod`. With the origin down, the only `prod` server deleted v1 because a `staging` server confirmed its copy, and `rollback v1` was refused. An origin evicted on the same evidence.

**Cause.** Both asked for a copy by its manifest digest alone. A server is a holder only for its own channels, and deletes the copy with their next releases.

**Fix.** `ConfirmEachChannel` requires a confirmed copy for each channel in which the evicting node retains the content, unless that channel has given it up. An origin's copy still confirms a server's eviction for every channel, since it serves all of them.

**Cost.** One reread for each such channel. A full node now reports `disk is full` where only another channel has the files.

**Tests.** `TestEvictionNeedsAHolderInEachChannel`, `TestOriginEvictsNoReleaseThatOnlyAServerOfAnotherChannelKeeps`.
