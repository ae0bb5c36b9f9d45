# A cordon erased a crash from before it

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary was killed in its bake, and the plan halted. After `cordon`, its start and `uncordon`, the release reached every server.

**Cause.** A regression of [an earlier fix](maintenance-under-a-cordon-failed-a-plan.md). The controller holds such a failure as a silence, which ends at the first report. The agent erased the fault that should have replaced it.

**Fix.** The agent stores whether it is cordoned, and then records no fault. An earlier one outlasts the cordon. Under a cordon, the controller counts a fault or a lost disk that ends a silence from before the cordon, and a crash in a granted hook.

**Rejected.** To erase the earlier fault at `uncordon`, and rely on the controller: another tester lost the crash with a cordon within 5 s of it, and with emptied trackers. To count every earlier silence: a partition would then fail the plan.

**Cost.** One field in the report and in the agent's state. A server that has died before its cordon needs `retry-hook` or `clear-halt` after `uncordon`.

**Open.** A server that has not stored the cordon records its maintenance as a fault, which fails a good plan after `uncordon` unless `clear-halt` precedes that. This concerns one that is unreachable at `cordon`, is killed at the same moment, or returns to an earlier block snapshot. Its reports are the same as after a fault just before the cordon, and there is no common clock, so the fault counts. `TestCrashJustAfterACordonFailsNoPlan` and `TestMaintenanceOfAServerThatWasUnreachableAtItsCordonFailsNoPlan` are expected failures.
The same holds for a full or hung disk, for which no fix was attempted, and for the state of an earlier version, which never has the cordon: `TestRestartUnderACordonThatTheStateLacksFailsNoPlan`. To take the cordon from the stored record at the start was rejected by reading. A full disk lacks that too, and it does not show whether a stored fault has preceded the cordon.

**Tests.** `TestReturnUnderACordonEndsOnlyASilenceWithoutACrash` and `TestCordonErasesNoEarlierCrash`.
