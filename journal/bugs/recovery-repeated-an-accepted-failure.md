# A recovery repeated a failed hook that `clear-halt` had accepted

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan had halted on a failed hook, and a recovery moved its release. After `clear-halt`, before or after that recovery, the server ran the hook again without `retry-hook`, and the plan halted again.

**Cause.** The server reports its failure at the earlier position. Only the inherited cause withheld the moved release, and `clear-halt` erases that.

**Fix.** The controller and `status` translate the position of a reported failure. The server stays blocked until `retry-hook`, and counts in its step as excused.

**Cost and limits.** None. A server whose accepted failure is a health check, or that has activated a discarded release since, still repeats the hook like a healthy one.

**Tests.** `TestRecoveryRepeatsNoFailedHookThatClearHaltHasAccepted` and `TestFailureAtAnEarlierPositionCountsForAMovedRelease`.
