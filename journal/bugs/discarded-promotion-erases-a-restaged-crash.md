# A discarded promotion erased the crash of a release that was staged again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The canary of v2 crashed in one history, which then staged v3, and v2 again. The other history promoted v2. After the first was selected, `activate v2` succeeded in 4 of 15 runs. It was a regression of the successes that servers store.

**Cause.** `restoreSuccess` spared only the current position of the staged release. That inherits its failure from an earlier position, whose success was restored. The crash was also erased if the selected history had left v2 as an earlier canary, or had replaced it.

**Fix.** A server's copy restores a success only for the record's active release and its fallbacks.

**Cost.** None.

**Test.** `TestCopyOfADiscardedPromotionEndsNoFailureOfARestagedCanary`.
