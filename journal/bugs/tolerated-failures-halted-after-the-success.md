# Failures that a plan had tolerated halted the fleet after its success

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A server that returned after `deploy --max-failures 3` never activated the release.

**Cause.** The success replaced the plan's limit by those of `publish`.

**Fix.** The plan's limit applies for as long as it covers the failures.

**Cost and limits.** None.

**Tests.** `TestToleratedFailuresHaltNothingAfterTheSuccess`.
