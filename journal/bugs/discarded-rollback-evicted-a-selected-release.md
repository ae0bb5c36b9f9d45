# A discarded rollback deleted the last copy of a selected release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Both origins held v1 to v8. The selected side published v9 and lost its origin's disk, and the discarded side ran `rollback v1`. After the recovery, the remaining origin kept v1 and deleted v2.

**Cause.** The [discard markers](discarded-releases-evicted-rollback-releases.md) covered names that only a discarded history had. Both had v1, so its discarded activation kept the highest rank.

**Fix.** The recovery also marks each selection of a common release whose position is outside the selected history's lineage. Such an entry ranks last, and no longer replaces the selected history's entry for that release.

**Cost and limits.** One entry of the table of names for each such selection. Only those that the discarded history's newest record describes are marked: its recent releases and past rollouts.
A fork within one group and epoch, as after a restored backup, is recognized only above the selected history's last sequence number.

**Tests.** `TestRecoveryMarksOnlyTheDiscardedSelectionOfACommonRelease`, `TestDiscardedRollbackLeavesTheRanksOfTheSelectedHistory`.
