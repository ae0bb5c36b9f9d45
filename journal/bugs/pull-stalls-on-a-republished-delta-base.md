# `pull` stalls beside a server that keeps the files only as a delta base

**Found by.** A model, as an independent tester.

**How it showed.** With the origin stopped, `pull` of an old streamed release stalled. A server kept the same files, published again under another name, as a delta base.

**Cause.** Not examined.

**Fix.** None; this is **open**, and no fix was attempted.

**Cost and limits.** Pull the later name, or start the origin.

**Tests.** `TestPullGetsAnOldStreamedReleaseFromItsRepublishedDeltaBase` is an expected failure.
