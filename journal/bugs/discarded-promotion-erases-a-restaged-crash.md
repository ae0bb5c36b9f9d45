# A discarded promotion erases the crash of a release that was staged again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The canary of v2 crashed in one history, which then staged v3, and v2 again. The other history promoted v2. After the first was selected, `activate v2` succeeded in 4 of 15 runs. It is probably a regression of the successes that servers store.

**Cause.** By reading, `restoreSuccess` spares only the current position of the staged release. That inherits its failure from an earlier position, whose success is restored.

**Fix.** None was attempted.

**Test.** `TestCopyOfADiscardedPromotionEndsNoFailureOfARestagedCanary` is the expected failure.
