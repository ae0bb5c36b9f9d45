# Tests raced with an upload, a delta map or a status

**Found by.** A model, on builds with injected delays, and by reading.

| Test | Cause | Fix |
|---|---|---|
| `TestStagedBaseLostMidRolloutFallsBackToActiveRelease` | A download does not wait for a late map, so the test could destroy the first base before the server had the second. With that one delayed by 8 s, 2 of 2 runs reached 0.68, against a limit of 0.57. | It waits until both bases are open; 3 of 3 such runs pass. |
| The five tests with `startPartialUpload` | The publisher could finish before the test had stopped it. | A proxy suspends the upload at the stored size until the publisher has stopped. They pass with 4 s before the signal. |
| `TestUpgradedTrackerServesAgentsOfTheFirstVersion` | It read one status, in which no server or a transient state decided the result. | It waits until every server is active, or every one is refused. |

**Wrong guess.** That duplicated requests caused the first. With whole processes suspended at random for up to 0.3 s, 20 runs stayed below 0.53.

**Not reproduced.** These had each failed under load before their earlier fixes, and are unchanged. They passed with the same suspensions:
`TestMaxUnavailableNeverExcusesServerThatDiedInItsHook`, `TestOriginCountsAsACopyOnlyAfterItsReread`, `TestEmptiedTrackerRecoversRecordsAndServers`, `TestAbandonedUploadYieldsItsSpaceOnTheOrigin` and `TestPromotionUsesBaseOfEachChannel` 8 times,
`TestRandomLifeCycle` twice with three seeds, and `TestServerThatIsNotUpgradedIsReportedAndAwaited` once with four versions. So the inferred causes of their failures remain unconfirmed.

**Cost.** None. The product and the limits are unchanged.
