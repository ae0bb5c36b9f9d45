# The upgrade from the fourth version ended a halt after crashes

**Found by.** A model, as an independent tester.

**How it showed.** Servers crashed just after their hooks and rebooted, and their rack halted. After the upgrade, the rest of the rack loaded the release without a command.

**Cause.** By reading, an imported failure ends once its server reports the release without a failed hook. The fourth version stores the same outcome for a crash, an interrupted hook and a hook that has since succeeded, and the upgraded agent reports no fault.

**Fix.** The tracker's saved report tells them apart. The fourth version ended a failure once the hook had succeeded, unless the server had crashed or was silent. So a failure beside a report of that success is imported as a crash, which only a command ends.

**Not chosen.** Keeping every imported failure. It would halt a good rollout whenever the upgrade interrupts a hook.

**Cost and limits.** A server that is merely cut off after its hook when the tracker is upgraded stays failed until `retry-hook` or `clear-halt`. A crash counts as an interrupted hook if the server has not reported the hook's success before that upgrade, since the tracker's files are then the same.

**Tests.** `TestImportedCrashOutlastsTheRebootOfItsServer`, `TestFailureAfterASuccessfulHookIsMigratedAsACrash`.
