# The controller forgot what a server had loaded

**Found by.** A model, as an independent tester.

**How it showed.** An ephemeral server loaded v2, exited, and returned with an empty disk during `deploy v3`. It loaded v1. `clear-halt` had the same effect on a named server.

**Cause.** The last loaded position was derived from entries that an exit, `clear-halt`, `remove-node` or a new grant replaces.

**Fix.** After each pass, the controller stores every success that the previous entries showed and the new ones do not. Only a reported revert lowers it. `publish --stage` no longer guesses for an ephemeral canary of unknown state either.

**Cost and limits.** It keeps 1,000 former names of a channel, or as many as that has servers, and drops the lowest positions first. A new machine under an old name waits like the old one. On a new disk, the first crash in the hook of a release that has succeeded there before counts as a snapshot. An outstanding grant cannot tell the two apart, since a snapshot requests one too: that attempt failed `TestSnapshotDuringAHookIsNoCrash`. Servers without hooks have no history outside a plan.

**Tests.** `TestEmptiedServerLoadsNoEarlierReleaseOnceItsEntryIsGone`, `TestLoadedPositionsAreBoundedAndFollowARevert`, `TestStagingNeedsTheStateOfEveryUncordonedCanary`.
