# A tracker that was cut off hid a rollout's report

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The operator reached a cut-off tracker at once, and the majority with a round trip of 300 ms. After a successful rollout, `report` failed with `no tracker has a report`.

**Cause.** The read of the reports waited 250 ms after the first answer.

**Fix.** It waits up to 3 s after the answer of a tracker whose last status said that it cannot commit. `retry-hook` needed no change, since a command [already waits](stale-tracker-cleared-a-failed-canary.md) for a current status.

**Cost and limits.** Up to 3 s more for `report` and `releases` at a cut-off site.

**Test.** `TestReportsAwaitTheMajorityAfterAStaleTracker`.
