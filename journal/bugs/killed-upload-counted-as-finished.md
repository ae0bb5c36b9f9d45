# A killed upload counted as finished

**Found by.** A model, from one failure of `TestAbandonedUploadYieldsItsSpaceOnTheOrigin`.

**How it showed.** The origin completed the upload of a killed publisher, apparently from socket buffers, and refused the next one with `disk is full`.

**Cause.** It pinned every complete upload, since its publisher might be committing it.

**Fix.** An upload that this origin receives is pinned only once its publisher has sent `Finish`. With only that, and a random delay before the second upload, the test still failed once in 150 runs, a few kilobytes short. The inferred cause is the complete upload's tensor index, which no eviction frees, so the index now waits for `Finish` too.

A publisher that is killed after `Finish` holds its space until its lease lapses, within 45 s, since the origin cannot tell it from one that is committing. A later upload that needs that space was refused meanwhile, and now waits.

**Cost and limits.** That wait lasts up to a minute. If the other publication commits, the refusal follows at once.

**Tests.** `TestUploadWaitsForTheSpaceOfAPublisherThatWasKilledBeforeItsCommit`, `TestCompleteUploadIsEvictableUntilItsPublisherFinishesIt`, `TestCompleteUploadIsIndexedOnlyOnceItIsFinished`, `TestOriginIndexesAPublishedRelease`.
