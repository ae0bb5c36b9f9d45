# Two failed servers had no reason, or a wrong one

**Found by.** A model, as a tester, with real processes.

**How it showed.** v2 had failed on a server that then ran the fix as a canary, and `status` said `failed: 1 of 3 servers:` without a reason. Beside a dead server, `--wait` called one that `clear-halt` had excused unreachable.

**Cause.** The server reports only the reason of its present release. The wait used one word for every unavailable server.

**Fix.** Both texts name the cause.

**Cost and limits.** None. The output of the earlier hook is not kept.

**Tests.** `TestFailureOnACanaryOfTheFixHasAReason` and `TestWaitDoesNotCallAClearedServerUnreachable` failed before the fix.
