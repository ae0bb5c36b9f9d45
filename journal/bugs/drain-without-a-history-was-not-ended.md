# A drain without an activation history was not ended

**Found by.** A model, as an independent tester.

**How it showed.** After a new authority, a failed or paused drain left a healthy server out of service.

**Cause.** A server without a history counted as one with nothing to serve, although `current` named a release.

**Fix.** The hook of the symlink's target ends the drain, if that release is complete and not below one that the service may have loaded. Otherwise the reason says that the server stays drained.

**Cost and limits.** The hook receives the ID as the name of a release that the new fleet has not published.

**Tests.** `TestDrainWithoutAHistoryIsEndedForTheSymlink`, `TestDrainWithoutAHistoryThatCannotEndIsReported`.
