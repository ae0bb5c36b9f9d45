# A copy of the data directory erased a crash

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary was killed in its bake, and the plan halted. It returned with a copy of its data directory, and the release reached every server.

**Cause.** The agent records no crash on a restored disk, since a backup of a running server shows no clean exit either. The controller counted only an earlier or empty disk.

**Fix.** The agent reports `may_have_lost_fault`. If that ends the silence of an observed server before the success, and no clean exit precedes it, the controller counts it like an earlier disk.
Another tester found two defects in that. A second start forgot the flag, so the agent now stores it. A server without hooks reports it until its next release, so each later partition failed a good plan; the entry now has `has_reported_restore`, and only a new flag counts.

**Cost.** One field each in the report, the entry and the agent's state. A crash during the hook is not counted this way; that hook runs again.

**Open.** A server that returns with a copy or an earlier disk within 5 s has no silence, so its crash does not count. No fix was built. Without a silence, a delayed report from before the activation looks the same, so an entry would have to store the process that it has observed. `TestQuickReturnWithAnEarlierDiskErasesNoCrash` is an expected failure.
A second restore of a server without hooks looks like the first, since the flag does not identify it. The report would need an ID for each restore, which was not built: `TestSecondRestoreOfAServerWithoutHooksErasesNoCrash`.

**Tests.** `TestSecondStartOnACopyOfTheDiskErasesNoCrash`, `TestPartitionAfterAnExplainedRestoreFailsNoPlan`, `TestReturnWithACopyOfTheDiskEndsOnlyACleanExit` and `TestMaintenanceDirectlyAfterASuccessIsNoFailure`.
