# A second recovery hid the failed servers of a halt

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Two recoveries each moved one halted release. The halt stayed, but its failed servers were `staged`, and `failed_servers` was empty. `retry-hook` still worked.

**Cause.** A release names only the position of its last move, and the servers report their failures at the first.

**Fix.** The trackers carry each failure through every move. If they list a halted server's failure for a moved release, `findContinuedPosition` takes the server's failed hook at an earlier position as its result.

**Cost and limits.** No change of format. A server whose hook failed on an earlier release, and which went silent before it switched to the moved one, is shown with that earlier failure.

**Test.** `TestFailedServersOfAHaltAreNamedAfterTwoRecoveries`.
