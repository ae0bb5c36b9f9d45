# A canary with a staged fix did not supply the active release

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** It counted as the sole holder, but a new server stayed at `waiting for the manifest`.

**Cause.** Such a canary keeps the active release as a rollback release, which offered only its pieces.

**Fix.** It also offers the manifest of a release that is active in its channel, whatever the limit on served rollback releases.

**Cost.** That manifest stays in memory.

**Not done.** The first attempt compared with `IncludesContent`, which needs the same pointer.

**Tests.** `TestCanaryWithAStagedFixSuppliesTheActiveRelease`
