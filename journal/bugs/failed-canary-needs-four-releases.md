# A failed canary needs room for four releases

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** v1 was active. A canary ran v2, and then failed the hook of v3. The staged fix v4 never fitted on its disk, which had room for 3.6 releases, so `publish --stage --wait` timed out.

**Cause.** The server pins the active release, its last good one, the one that it runs and the staged one. Here those are four. The promise that none of them is deleted conflicts with the promise that room for three suffices.

**Fix.** No fix can keep both promises, since the four releases may share no piece. While such a canary has a staged release pending, it keeps the active one only if it fits. That is the least harmful to delete, since the service may use the last good or the failed one.

**Cost.** On a disk without room for four, the canary must download the active release for a rollback.

**Test.** `TestFailedCanaryNeedsRoomForOnlyThreeReleases`.

**Last copy.** The canary evicts the active release only if [another node confirms a copy](servers-evicted-last-copies.md) (`TestPendingSwitchDisplacesTheOldestReleaseUnlessThatIsActive`).

**Attempts to pin the active release.** Both make the expected failure `TestFailedCanaryPinsTheActiveReleaseBesideAStagedFix` pass, both fail `TestFailedCanaryNeedsRoomForOnlyThreeReleases`, and neither was kept. They were tried only in unit tests.

- Pinning all four restores the bug above: the fix never fits.
- Unpinning the last good release deletes the one that the service may still run after the failed hook, and the target of a revert. A running service would also keep its blocks allocated.

The only other candidate is the failed release, which `current` names.
