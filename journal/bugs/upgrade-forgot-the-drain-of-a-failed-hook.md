# The upgrade forgot the drain of a failed hook

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A hook failed on drained servers of `57610f4`. After the upgrade, `remove-channel` left them drained, and `status` showed them as active.

**Cause.** That version stores no `HasFailedUndrain`, and its absence was read as an ended drain.

**Fix.** A history with a failed hook now has `is_undrain_known`. Without it, an agent with a pre-activation hook assumes that the drain stands, also for a channel that it no longer subscribes to.

**Cost.** If another channel's hook had ended that drain before the upgrade, `remove-channel` repeats the hooks once, under a grant.

**Test.** `TestFailedHookOfAnEarlierVersionHasLeftItsDrain`.
