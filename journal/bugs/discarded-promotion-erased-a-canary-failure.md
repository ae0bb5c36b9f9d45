# A discarded promotion erased the failure of a canary

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A release was staged before a fork. Its canary crashed in one history, and the other promoted it. After the first was selected, `activate` accepted the release.

**Cause.** A promotion keeps the staged release's position, so the trackers restored its success from the copies of the discarded history's servers. A success drops the crashes of its rollout.

**Fix.** The trackers restore no success of the release that the record has staged.

**Test.** `TestCopyOfADiscardedPromotionEndsNoFailureOfACanary`.
