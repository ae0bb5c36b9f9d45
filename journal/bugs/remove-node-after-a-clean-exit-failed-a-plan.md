# `remove-node` right after a clean exit failed a good plan

**Found by.** A model, as a fixer, when a tester's script for another bug failed in 6 of 7 runs.

**How it showed.** A canary was stopped and removed within 40 ms, and the plan rolled back.

**Cause.** The tombstone replaced the departure before a pass of the controller had read it.

**Fix.** The tombstone of a departed node has the cause of a clean exit.

**Cost and limits.** A node that exited during its hook keeps its slot for a minute, also after `remove-node`.

**Tests.** `TestRemovalKeepsTheCleanExitOfAnOrdinaryNode`.
