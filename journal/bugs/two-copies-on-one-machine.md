# `--copies 2` succeeded with one machine

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The channel's only server shared the origin's host. The command reported 2 machines.

**Cause.** The required number of hosts was lowered to the number of known hosts, also for an explicit value.

**Fix.** An explicit value counts hosts strictly. The default warns if there is only one. `copy_count` counts hosts.

**Cost and limits.** Each node on loopback counts as a host. One with two addresses [counts once](machine-with-two-addresses-counted-twice.md).

**Tests.** `TestCopiesWaitCountsConfirmedHoldersOnDistinctHosts`, case `explicit on one host`.

**Expected failure.** `TestDefaultCopiesWaitNeedsASecondMachine`. The default still exits with 0 on one machine, since trials need that, and says to keep the source.
