# `pull` stalls beside a server that keeps the files only as a delta base

**Found by.** A model, as an independent tester.

**How it showed.** With the origin stopped, `pull` of an old streamed release stalled. A server kept the same files, published again under another name, as a delta base.

**Cause.** The server answered with the manifest, but listed only its rollback releases. `pull` therefore kept the old ID, under which the server offered nothing. A staged release had the same gap.

**Fix.** The answer lists every kept release with that manifest, and the node serves each until it no longer keeps the files. A request for a release that is served anyway no longer takes one of the eight slots for requested releases.

**Cost and limits.** The requested releases have a [limit](concurrent-pulls-took-turns.md).

**Tests.** `TestPullGetsAnOldStreamedReleaseFromItsRepublishedDeltaBase`, `TestRequestForAServedReleaseDisplacesNoOther`
