# A rejected history's commands changed the chosen rollout

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The cut-off side of a fork ran `rollback v1`, and the other side published v3 and v4. After `trackers recover --release v4`, every paused, halted or cordoned server went from v3 back to v1. A `clear-halt` of the cut-off side likewise ended the halt of a release that it had never seen.

**Cause.** The merge kept those commands of every side, and compared their positions, which do not order two histories.

**Fix.** With `--release`, the merge keeps a rollback only if it precedes that release or the fork, or if the release is active or staged on its side, and `clear-halt` and `retry-hook` only of those that have activated it on any server, or else staged it.

**Faults of the first fix.** It kept all three only from the sides that selected the release. A model, as a tester, showed that this revived a cleared halt and dropped a rollback from before the fork. It also left a rejected rollback among the past rollouts, where a cordoned server followed it.

**Fault of the second fix.** A side that had only staged the release counted as having had it. A model showed with real processes that its `clear-halt` then let a third server run a release that had halted on the other side.

**Cost and limits.** A paused server of the rejected side no longer follows that side's rollback. If both sides have activated the release, one side's `clear-halt` still applies to the other's failures. [The rollback target](rejected-rollback-changes-the-rollback-target.md) had the same cause.

**Tests.** `TestRecoveryKeepsTheRollbackAndClearHaltOfOnlyTheChosenHistory`, `TestMergeKeepsTheClearHaltOfAHistoryThatHasReplacedTheChosenRelease`, `TestRecoveryKeepsOnlyTheRollbacksThatPrecedeAReplacedChoice`, `TestMergeDropsTheClearHaltOfAHistoryThatHasOnlyStagedTheChosenRelease`.

**Later.** A recovery now [selects one history](../recovery-selection.md), and these merge rules and their tests are deleted.

**Successors of deleted tests.** `TestRecoveryKeepsTheRollbackAndClearHaltOfOnlyTheChosenHistory`
