# A removal turned a tolerated failure into a majority

**Found by.** A model, as an independent tester.

**How it showed.** A step of two servers tolerated one failure, and rolled back when that server expired or was removed.

**Cause.** The majority rule counted a removed server among the failures, but not among the servers. A healthy server's exit or cordon had the same effect.

**Fix.** Both counts come from one set. A running plan keeps the entry of a server that has left cleanly, and entries keep their labels.

**Cost and limits.** The controller's state grows by one entry for each server that leaves during a plan.

**Test.** `TestShrinkingStepKeepsItsFailureTolerated`.
