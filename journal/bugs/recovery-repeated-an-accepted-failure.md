# A recovery repeated a failed hook that `clear-halt` had accepted

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan had halted on a failed hook, and a recovery moved its release. After `clear-halt`, before or after that recovery, the server ran the hook again without `retry-hook`, and the plan halted again.

**Cause.** The server reports its failure at the earlier position. Only the inherited cause withheld the moved release, and `clear-halt` erases that.

**Fix.** The controller and `status` translate the position of a reported failure. The server stays blocked until `retry-hook`, and counts in its step as excused.

That alone missed three cases, which another tester found: a failed health check has no such position, the activation of a discarded release or of the moved fallback erases it, and a promotion ended the translation. So the moved rollout now also takes over each excused entry that had a cause, and a promotion continues that rollout. A moved plan that had succeeded also takes over its failed hooks, which its success used to drop.

That took the excused silence of a server for an accepted failure, if `retry-hook` had ended an earlier one, as a third tester found: `RecordPosition` outlasted its cause. `clear-halt` now resets it when it excuses only a silence.

**Cost.** Such a server keeps its earlier release until `retry-hook`, until it is healthy on the release, or until its disk is replaced. The entry is not in the servers' copies, so after the loss of the trackers' disks only a failure that the server still reports withholds the release.

**Tests.** `TestRecoveryRepeatsNoFailedHookThatClearHaltHasAccepted`, `TestRecoveryRepeatsNoAcceptedFailureThatTheServerDoesNotReport`, `TestMovedSuccessRepeatsNoFailedHook`, `TestExcusedSilenceAfterASuccessfulRetryWithholdsNoMovedRelease`, `TestPromotionOfAMovedReleaseRepeatsNoAcceptedFailure`, `TestAcceptedFailureThatOnlyTheControllerKnowsIsCleared` and `TestFailureAtAnEarlierPositionCountsForAMovedRelease`.
