# A cordon erased a crash from before it

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary was killed in its bake, and the plan halted. After `cordon`, its start and `uncordon`, the release reached every server.

**Cause.** A regression of [an earlier fix](maintenance-under-a-cordon-failed-a-plan.md). The controller holds such a failure as a silence, which ends at the first report. The agent erased the fault that should have replaced it.

**Fix.** The agent stores whether it is cordoned, and then records no fault. It reports an earlier one until `uncordon`. Under a cordon, the controller counts a fault or a lost disk that ends a silence from before the cordon, and a crash in a granted hook.

**Rejected.** To let the agent decide alone: a server that is powered off just after `cordon` may not have the record. To count every earlier silence: a partition would then fail the plan.

**Cost.** One field in the report and in the agent's state. A server that has died before its cordon needs `retry-hook` or `clear-halt` after `uncordon`.

**Tests.** `TestReturnUnderACordonEndsOnlyASilenceWithoutACrash` and `TestCrashJustAfterACordonFailsNoPlan`.
