# A crash during the hook was forgotten if the server returned empty

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary was killed in its hook and recreated under its name. The plan succeeded.

**Cause.** Only an observed entry detected the return with an earlier disk.

**Fix.** A granted entry records that the server had a release, and that it has switched. A return without either is a failure.

**Cost and limits.** In a channel's first release, it takes a silence of 5 s after a reported switch.

**Tests.** `TestCrashInAHookOutlastsTheDisk`.
