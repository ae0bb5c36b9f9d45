# A recovery restored lifted restrictions

**Found by.** A model, as an independent tester, by reading the code.

**How it showed.** If the record at the fork was pruned, a pause, cap or cordon from before the fork looked new on the discarded side, and returned although the selected side had lifted it.

**Cause.** The comparison used the newest stored common ancestor, or no settings at all.

**Fix.** It takes the settings from any record of either side whose last change of settings is in both lineages.

**Cost and limits.** If no stored record has those settings, or that change is over 1,024 records old, older settings stand in, and the restrictions stay.

**Tests.** `TestRecoveryRestoresNoLiftedRestrictionIfTheForkIsPruned`.
