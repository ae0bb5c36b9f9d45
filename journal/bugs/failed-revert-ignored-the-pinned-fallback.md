# A failed revert ignored the pinned fallback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary became unhealthy on v2, and the hook of the fix v3 failed. Its revert to v2 failed too, and the service stayed down beside v1, the plan's fallback.

**Cause.** `replaceFailedFallback` searched only `Retained`, which has two entries by default.

**Fix.** It also tries the record's fallback if the server holds that, and its rollout was good. The conditions of a first revert to it apply. It [comes last](pinned-fallback-evicted-the-working-release.md).

**Cost.** One more hook. The server may not have run that release before.

**Test.** `TestFailedRevertGoesOnToTheHeldFallbackOfAPlan`.
