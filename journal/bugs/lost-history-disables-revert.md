# A server without its activation history did not revert

**Found by.** A model, as a tester, with real processes.

**Symptom.** After `state` was deleted, `--revert-on-hook-failure` did nothing.

**Cause.** The symlink gives only the ID of the last good release, and its hook needs the name.

**Fix.** The agent finds the name in the newest record.

**Cost.** A release that the record no longer names is still not reverted to.

**Tests.** `TestRevertNeedsNoHistory`.

**Successors of deleted tests.** `TestRestoredServerWithoutAnyHistoryRevertsOnlyWithConsent`, `TestLastGoodReleaseOutlastsBothHistoryFiles`
