# A second recovery hides the failed servers of a halt

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Two recoveries each moved one halted release. The halt stayed, but its failed servers were `staged`, and `failed_servers` was empty. `retry-hook` still worked.

**Cause.** A release names only the position of its last move, and the servers report their failures at the first.

**State.** Open; no fix was tried.

**Test.** `TestFailedServersOfAHaltAreNamedAfterTwoRecoveries`, an expected failure.
