# A tracker that was cut off let `activate` promote a failed canary's release

**Found by.** A model, as a tester, with real processes.

**How it showed.** The operator reached a cut-off tracker at once, and the majority with a round trip of 300 ms. `activate` exited with 0 after a failed canary, and every server switched.

**Cause.** A read waits 250 ms after the first answer, so the check of the canaries saw only the stale status.

**Fix.** After a status that lacks the command's parent record, or whose tracker cannot commit, a command waits up to 3 s for the others. The check of the canaries rejects a stale status, and fails the command after 10 s without another. A tester passed that with a current tracker that the canary could not reach, so the check also waits while a canary is unreachable. `remove-channel` had the same fault; it now lists the subscribers after it has reached a majority, and waits for every tracker.

**Cost and limits.** Up to 3 s for such a read. A tracker that was cut off just after the canary step counts as current for the seconds until it notices.

**Tests.** `TestCommandWaitsForTheMajorityAfterAStaleSnapshot`, `TestStaleSnapshotDoesNotClearCanaries`, `TestOnlyAnUnreachableCanaryMakesASnapshotInsufficient`, `TestRemoveChannelListsSubscribersAfterItsWaitForAMajority`.
