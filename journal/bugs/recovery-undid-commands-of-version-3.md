# A recovery undid commands from before the upgrade

**Found by.** A model, testing the unchanged binaries of both versions as separate processes.

**How it showed.** A fleet forked under the previous version, and one side ran `resume` and `uncordon`. After the upgrade, `trackers recover` restored the pause and the cordon.

**Cause.** A merge [reads revisions](recovery-undid-commands.md), which records before version 4 lack.

**Fix.** A tracker already holds the ledgers of the nodes of another history, and now serves them. The recovery follows each side down to a common ancestor, and derives the revisions from the difference between each record and its parent.

**Rejected.** On paper: comparing only the heads with the ancestor. A side that has resumed and paused again would look untouched, and lose its `pause`.

**Cost and limits.** A merge reads up to 8 MiB from each tracker. The stricter value still wins where no record can prove the contrary: if one since the fork is missing, or if the other side has one that changes nothing, which may be a repeated `pause`. A `limit` or `cordon` that changed one value is taken not to have repeated another.

**Tests.** `TestRecoveryKeepsCommandsOfAForkAfterTheFleetIsUpgraded` and `TestRecoveryKeepsUncontradictedCommandsFromBeforeTheUpgrade`.

**Later.** A recovery now [selects one history](../recovery-selection.md), and these merge rules and their tests are deleted.

**Successors of deleted tests.** `TestRecoverySelectsASideOfAForkAfterTheFleetIsUpgraded`, `TestRecoveryListsTheDiscardedCommands`
