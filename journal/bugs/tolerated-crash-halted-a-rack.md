# A crash within `--max-failures` halted a rack, but not its plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy` reported a halt while the plan went on to succeed, or one rack stayed on the old release without a rollback.

**Cause.** A silent server halted its rack also under a plan. `deploy` read that halt, the steps read only the fleet's, and the rollback had a third rule.

**Fix.** `updateHalts` alone decides. A plan fails only by its own limit, which starts its rollback, and which `deploy` and `status` read. A lost server within that limit frees its slot.

**Cost and limits.** The rack still waits for the minute of silence. A lost server that is only cut off may still be in its hook when its slot is reused.

**Tests.** `TestToleratedCrashHaltsNoRack`, `TestRandomPlansReachTheRightResult`.
