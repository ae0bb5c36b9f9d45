# The removal of a channel reloaded serving servers without a grant

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** A hook of one channel failed, and a later hook of another ended the drain. After `remove-channel` of the first, those servers ran the other's hook together, also cordoned ones.

**Cause.** Only a hook of its own channel cleared `HasFailedUndrain`, so the removal delegated a drain that had ended.

**Fix.** A successful hook clears it in each channel that had it when the hook started.

**Cost and limits.** The flag remains if the agent crashes between that success and the other channel's next write.

**Test.** `TestSuccessfulHookEndsTheFailedUndrainOfAnotherChannel` failed before the fix.
