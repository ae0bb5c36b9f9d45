# A tracker with a hung disk could leave a server with a revoked assignment

**Found by.** A model, in a review of the code.

**How it showed.** It was not observed. A server prefers the highest version, and other trackers send nothing for an assignment that has returned to its earlier value.

**Cause.** One goroutine saved the controller's state, and then published it.

**Fix.** It waits at most 2 s for a write, skips further ones while that runs, and keeps publishing.

**Cost and limits.** As after a failed write, an assignment may precede its file. A new cluster already takes every unreachable server for granted.

**Tests.** `TestHungWriteDelaysTheAssignmentsOnlyOnce`.
