# A failed revert ignored an older good release

**Found by.** A model, as an independent tester.

**How it showed.** The service stayed down beside a release that had run there. A server that had reverted from a rollback did not revert from the next release at all.

**Cause.** Only a restored server had a second fallback. The release that a failed rollback had withdrawn was no fallback, although the server ran it.

**Fix.** The server tries each older release that it has activated and holds, if its rollout was good and no rollback has withdrawn it. It may return to the release that it kept after a failed rollback.

**Cost.** One hook for each retained release.

**Tests.** `TestFailedRevertGoesOnToAnOlderGoodRelease`, `TestServerThatRevertedFromARollbackRevertsAgain`.
