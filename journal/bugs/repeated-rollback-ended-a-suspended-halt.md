# A repeated rollback ended a halt after the loss of the tracker's disk

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** With the failed servers stopped, `rollback` to the halted active release succeeded, and it reached two more servers.

**Cause.** The command refused only a halt by definite failures.

**Fix.** It also refuses a suspended halt, and a rollout that is not good while the controller has yet to start it.

**Cost and limits.** Such a repetition needs `clear-halt` while a silent server suspends the rollout.

**Tests.** `TestRollbackToTheActiveReleaseIsRefusedWhileThatMayHaveHalted`.
