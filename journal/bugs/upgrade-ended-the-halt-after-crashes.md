# The upgrade from the fourth version ends a halt after crashes

**Found by.** A model, as an independent tester.

**How it showed.** Servers crashed just after their hooks and rebooted, and their rack halted. After the upgrade, the rest of the rack loaded the release without a command.

**Cause.** By reading, an imported failure ends once its server reports the release without a failed hook. The fourth version stores the same outcome for a crash, an interrupted hook and a hook that has since succeeded, and the upgraded agent reports no fault.

**Fix.** None; this is **open**. Keeping every imported failure would halt a good rollout whenever the upgrade interrupts a hook. A fix needs evidence of the crash from the agent's earlier files, which the test's report would then carry.

**Tests.** `TestImportedCrashOutlastsTheRebootOfItsServer` is an expected failure.
