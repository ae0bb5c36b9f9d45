# A repair during a hook left rotted bytes in the service

**Found by.** A model, as a tester, with real processes.

**How it showed.** A host rebooted with an unfinished hook and bit rot. The repeated hook loaded the rotted bytes, and the scrub repaired them before it ended. No hook followed, and `status` showed a success.

**Cause.** Only a successful hook is made pending again, but the repair counted as handled in any state.

**Fix.** A running hook defers that decision until it has ended.

**Cost and limits.** One hook that may be needless. A hook that has failed on the rotted bytes stays `failed` until `retry-hook`.

**Tests.** `TestRunningHookDefersTheHookAfterARepair` failed before the fix.
