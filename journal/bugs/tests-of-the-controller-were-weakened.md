# Tests were deleted or loosened with the rollout controller

**Found by.** A model, as an independent tester, which compared the tests with those of the previous release.

**Cause.** The [controller](../rollout-controller.md) replaced the code that they tested, and some of its results differ.

| Test | Now |
|---|---|
| `TestRollingActivationNeedsNoTracker` | An expected failure. The manual deliberately says that servers with hooks wait for a majority of the trackers, since only that keeps a rack's limit across partitions. `TestRollingActivationOutlastsATrackerCrashAndSkipsDeadServers` checks the rest with processes. |
| `TestRolloutResumesAfterOnePowerLoss` | An expected failure. The manual deliberately counts a power loss during the observation as a failure: it produces the same messages as a release that crashes each host once. |
| `TestReleaseThatCrashesHostsLateSparesMostOfTheRack` | An expected failure again, with the same rack, delay and limit. Only a longer bake covers such a crash. |
| `TestOneEntryGrantsEveryRack` | Every entry with grants is below 256 KiB again, and the whole final state is compared. The entry of the success has 299 KiB and a limit of 320, because it keeps each server's observation instead of deleting it. A list of only the exempted names met the limit, and was undone: a tracker of the previous version ignores that list, so its replica keeps those servers under observation after the success, and can count their silence or an empty disk as a failure. |
| `TestPauseWithholdsACrashedHookThatWaitsForItsTurn` | Restored. It needs a `clear-halt`, since a silent server keeps its slot. |
| `TestHaltedCanaryTakesTheActiveRelease` | The manual deliberately assigns the active release to a halted canary. The test now also waits until the halt withholds the staged one. |
| `TestRevertedServerWithoutItsStateDoesNotRetry` | Unchanged. The manual deliberately repeats the hook of a restored server's own release, and the test compares every hook. |
| `TestHangingHookOfACordonedServerFreesItsSlot`, `TestSilenceTowardsOneTrackerIsNoFailure` | Rewritten for the controller. Both pass. |

Each entry that names a deleted test now ends with its successors. A model selected most of them by the tests' names, and did not revert the original fixes to confirm them.
