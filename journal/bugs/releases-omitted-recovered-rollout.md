# `releases` omitted the rollout that a recovery had started

**Found by.** A model, as a tester, with real processes.

**Symptom.** After `trackers recover --release v2`, the only entry of v2 was its earlier, failed rollout.

**Cause.** The recovery's entry has the release's new position, which therefore counted as listed.

**Fix.** The release gets an entry of its own.

**Cost.** None.

**Tests.** `TestHistoryListsAReleaseThatARecoveryHasMoved`.
