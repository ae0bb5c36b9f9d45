# A pause delayed the repair of a rollback release with a damaged manifest

**Found by.** A model, as an independent tester of [an earlier fix](paused-origin-repaired-no-rollback-release.md).

**How it showed.** After a restart with a rotted manifest of v1, the origin neither repaired it nor became ready until `resume`.

**Cause.** To tell a repair from the refill of an evicted release, the origin required a stored manifest.

**Fix.** A deletion now clears `was_complete` in the list of releases, and that mark alone decides.

**Cost and limits.** An origin that crashes between an eviction and the write of its list may refill that release during a pause, if it fits.

**Tests.** `TestPausedOriginRepairsTheManifestOfARollbackRelease` failed before the fix. `TestDeletedReleaseNoLongerCountsAsOnceComplete` covers the mark.
