# A second recovery restored a cordon and a cap that the selected history had lifted

**Found by.** A model, as an independent tester.

**How it showed.** A recovery discarded a side that had lifted a cordon and a cap. In a later fork the selected side lifted them, and the second recovery restored both.

**Cause.** A regression: `findSettingsAtFork` preferred the highest `SettingsPosition`. The discarded record is an ancestor of both sides, and had a higher one than the first recovery.

**Fix.** A common ancestor ranks by its own position, so the newest one wins. If the trackers have pruned every common ancestor since the first recovery but still have the discarded record, that record still wins.

**Cost.** None is known.

**Test.** `TestSecondRecoveryRestoresNoLiftedRestriction`.
