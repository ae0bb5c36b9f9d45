# A partition of ephemeral servers ended a plan as a success

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** With 6 of 7 servers cut off for 20 s, `deploy` exited with 0. The release then failed on them, and nothing rolled back.

**Cause.** An unreachable ephemeral server counted as neither pending nor down, and the command omitted it from its warning.

**Fix.** It counts as down. In a running plan it keeps its entry after its expiry, until it returns or `clear-halt` follows. The controller records how many servers a step lacks, and `status` shows that as `stalled`. `--wait` omits such servers only while they are no majority, and names them.

**Not chosen.** Making `--wait` await every ephemeral server. Each preemption would delay it by five minutes, against the manual.

**Cost and limits.** A step stalls until `clear-halt` if most of its servers end without SIGTERM before their turn.

**Tests.** `TestPartitionOfEphemeralServersFinishesNoPlan`, `TestClearHaltEndsTheWaitForExpiredServers`, `TestWaitOmitsOnlyAMinorityOfUnreachableEphemeralServers`, `TestResultOfAPlanNamesItsUnreachableEphemeralServers`.
