# A backup from during a hook reverted a good release

**Found by.** A model, as a lead; a test with real processes reproduced it.

**Symptom.** The hook had succeeded after the backup. The restored server reverted, and `--wait` ended as `activation_failed`.

**Cause.** A running hook in the history was taken as proof of a crash.

**Fix.** After a detected restore, or without a ledger, the agent stores that hook as pending and exempt from halts, and repeats it unless a pause or a newer release withholds it. The token that reveals a restore in place is renewed after each hook. It is excused only once, which bounds a crash loop. That bound first used the exemption as its marker, and so missed the hook of a rollback from a failed release.

**Rejected.** Taking altered directory times for a restore: a tester showed that `chown -R` before each start then disabled the revert after a real crash. By reasoning: asking rack peers for the result. They forget it once the release is replaced.

**Cost.** A real crash that is followed by a restore repeats the hook instead of reverting. A snapshot of the block device still looks like a crash unless `state/records` is deleted, as the manual requires.

**Tests.** `TestRestoreExcusesAnUnfinishedHookThatIsExemptFromHalts`, `TestRestoreExcusesAnUnfinishedHookOnlyOnce`, `TestChownAfterACrashDuringTheHookKeepsTheRevert`, `TestBackupFromDuringAHookCausesNoRevert`; `TestRunningHookInTheHistorysBackupCausesNoRevert`, for a backup without `state/`, which the first fix missed.

**Successors of deleted tests.** `TestRestoreExcusesAnUnfinishedHookOnlyOnce`, `TestSnapshotDuringAHookIsNoCrash`
