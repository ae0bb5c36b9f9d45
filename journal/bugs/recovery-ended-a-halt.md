# `trackers recover --release` ended a halt

**Found by.** A model, by reading the merge; another model reproduced it with real processes.

**How it showed.** A release had failed on two of five servers, which then stayed down. A recovery selected it, and its hook failed on two more.

**Cause.** If servers of the other history have passed a release's position, the recovery gives it a new one. Failures are stored by position, so that started a rollout without any.

**Fix.** The release keeps its earlier position in `continued_position`. Every node and tracker moves the failures that it has for that position to the new one. A halted server is shown with its result at the earlier position.

A model, as a tester, then showed the same loss without `--release`: both sides had published one release, and the merge kept only the higher position. The lower one now becomes `continued_position`, unless a side has replaced that rollout.

**Rejected or failed.** Moving only failures: a tester showed that one side then revived those that the other had repaired, so the successes of retries move too. On paper: refusing the recovery. Two broken servers would then force the whole fleet onto another release, since `clear-halt` may need the recovery first.

**Cost and limits.** One field, so a release that is moved from two positions at once keeps the failures of only one. A server whose hook failed runs it again at the new position if no halt stops it, as after `clear-halt`, and that failure counts anew.

**Tests.** `TestHaltOutlastsARecoveryThatMovesItsRelease`, `TestMergeContinuesBothRolloutsOfOneRelease`, `TestRevertedServerHasFailedOnAContinuedRelease` and `TestLogMovesFailuresToThePositionOfARecovery`.

**Later.** A recovery [selects one history](../recovery-selection.md), and continues only its rollout. `TestRecoveryMovesThePlanAndTheCanariesWithTheActiveRelease` replaces `TestMergeContinuesBothRolloutsOfOneRelease`.

**Successors of deleted tests.** `TestRecoveryMovesThePlanAndTheCanariesWithTheActiveRelease`, `TestHaltOutlastsARecoveryThatMovesItsRelease`
