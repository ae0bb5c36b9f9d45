# A recovery ended a confirmed cordon and cap

**Found by.** A model, as an independent tester.

**How it showed.** The majority confirmed a cordon and a cap while a cut-off site published a fix. `trackers recover --release` selected the fix, and the cordoned server switched.

**Cause.** A recovery took every setting from the selected history.

**Fix.** It compares each other history with their last common record, and keeps each pause, stricter cap and cordon that it has added.

**Rejected or failed.** To apply the other side's `resume` and `uncordon` too is unsafe: the selected side may have repeated the restriction, which changes no state.
By reasoning, it stays unsafe even if the selected side has run no command. If the other side has rolled back a paused release and then resumed, its `resume` would roll out the release that it had withdrawn. Its `clear-halt` would excuse failures that only the selected side has seen.
And if the histories differ in nothing but such commands, to discard them is the only meaning that the operator's choice can have. `TestRecoveryKeepsTheCommandsThatTheOtherSideHasNotContradicted` stays an expected failure.

**Cost and limits.** An operator lifts a restriction that is no longer needed. Without the record at the fork, older restrictions can return. Those of a replaced key do not stay.

**Tests.** `TestRecoveryKeepsTheStricterOfTwoChanges`, `TestRecoveryKeepsTheRestrictionsThatTheOtherSideHasNotContradicted`.
