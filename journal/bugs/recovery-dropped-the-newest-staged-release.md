# A recovery dropped the newest staged release

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** v2 had a canary at the fork. One side promoted it and staged v3. After `trackers recover --release v2`, nothing was staged, servers deleted v3, and `activate v3` failed.

**Cause.** The merge picked one staged release first, here the other side's v2, and only then checked whether it was active, recalled or superseded. It never returned to the other candidates.

**Fix.** Unless canaries remain, `findNewestStaged` applies those checks to every side's staged release, and picks the newest that passes.

**Cost and limits.** None. A `--release` that moves servers from a later position still unstages it.

**Test.** `TestMergeKeepsTheNewestStagedReleaseThatNoHistoryHasSuperseded`.

**Later.** A recovery now [selects one history](../recovery-selection.md), and this merge rule and its test are deleted.

**Successors of deleted tests.** `TestRecoveryKeepsTheStagedReleaseOfTheSelectedSide`
