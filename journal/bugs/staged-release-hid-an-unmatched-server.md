# A staged release hid that a server matched no variant

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A server selected no variant of the active release. Once another was staged, `status --json` listed it as `staged` without a reason.

**Cause.** The labels were checked only against the release that the status describes.

**Fix.** They are also checked against the release that the server is to run.

**Cost.** None.

**Test.** `TestStagedReleaseHidesNoUnmatchedServer`.
