# A repair during a hook left rotted bytes in the service

**Found by.** A model, as a tester, with real processes.

**How it showed.** A host rebooted with an unfinished hook and bit rot. The repeated hook loaded the rotted bytes, and the scrub repaired them before it ended. No hook followed, and `status` showed a success.

**Cause.** Only a successful hook is made pending again, but the repair counted as handled in any state.

**Fix.** A running hook defers that decision until it has ended. A hook that had failed on the rotted bytes then still stayed `failed`, as real processes confirmed. It now runs again too.

**Cost and limits.** One hook that may be needless. With `--revert-on-hook-failure`, a failure on rotted bytes causes a revert, and needs `retry-hook`.

**Tests.** `TestRunningHookDefersTheHookAfterARepair` and `TestRepairRepeatsAFailedHookUnlessARevertIsDue` failed before the fix.

**Successors of deleted tests.** `TestRunningHookOrCordonDefersTheHookAfterARepair`, `TestRepairRetriesAFailedHookOnceUnderAGrant`, `TestRepairNeitherCancelsNorUndoesARevert`
