# A recovery keeps a halt that the silent servers should end

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Both sides of a fork published the same good release. Two servers were suspended or killed during their hooks, and returned after `trackers recover`. Their rack was still halted 90 s later. `retry-hook` ended the halt; after the kills, its `--wait` wrongly exited with 1.

**Cause.** By reading: the failure by silence [moves to the new position](recovery-ended-a-halt.md). The server asserts its success at the old one, with revision 0, so `filterFailures` drops it.

**Fix.** Open, and not attempted for lack of time. For a release that both sides published, keeping the lower side's failures introduced this stall. That change stays, since without it a halted rack activated a bad release.

**Test.** `TestLateSuccessEndsAFailureThatARecoveryHasMoved`, an expected failure.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. The controller keeps applying reports to the rollout from which a recovery has moved the release, so a late success ends the failure (`TestLateSuccessEndsTheFailureOfAMovedRelease`).

**Successors of deleted tests.** `TestLateSuccessEndsTheFailureOfAMovedRelease`
