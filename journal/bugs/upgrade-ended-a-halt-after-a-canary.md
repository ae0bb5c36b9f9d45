# The upgrade to the controller ended a halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A failed server had become the canary of a fix. After the upgrade, the halted release reached more servers.

**Cause.** A failed attempt was imported as a grant without a cause, which the server's next report dropped.

**Fix.** It is imported as a failure, which only a success on that release or a command ends.

**Cost and limits.** A `retry-hook` that was pending at the upgrade must be repeated.

**Tests.** `TestImportedFailureEndsOnlyByASuccess`.

**A bug of that fix.** The fourth version also records a failure for a server that stops during its hook, so an upgrade could leave a healthy server failed for good. `TestRackWithBothVersionsKeepsItsLimit` showed it in 4 of 48 runs with an interrupted hook. The failure now also ends once the server reports that release without a failure (`TestImportedFailureOfAnInterruptedHookEndsWithItsReport`).
