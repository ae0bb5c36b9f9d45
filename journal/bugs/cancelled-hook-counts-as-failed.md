# A hook that was cancelled for a canary counted as failed, and lost its slot

**Found by.** A model, as a tester, with real processes.

**Symptom.** Two canaries of v3 that were running the hook of v2 halted v2 for good. In a rack with three slots, four servers were without a finished hook, and the canary went last.

**Cause.** The agent recorded a failure before it looked at the cause. It released the slot, and slow start then needed a rack in which nobody reloaded any release.

**Fix.** Such an attempt is `cancelled`. The server keeps its slot and precedes the queue, and slow start counts only servers with the same release. The crash of a canary counts only against the later release.

**Cost.** An unused slot is blocked for 5 s.

**Rejected.** By reasoning: starting the next hook in the same slot at once, which would give an unproven release to a quarter of a rack.

**Tests.** `TestHookThatALaterReleaseCancelsHasNotFailed`, `TestInterruptedServerKeepsItsSlot`, `TestCrashOfACanaryIsNoFailureOfTheEarlierRelease`.

**Successors of deleted tests.** `TestGrantOfANewerReleaseCancelsAHungHook`, `TestFixTakesOverTheSlotOfAHungHook`
