# A second rollback hid the first from a cordoned server

**Found by.** A model, as an independent tester.

**How it showed.** A stopped, cordoned server on v2 missed `rollback v1`, `rollback v3` and ten later releases. It kept v2. So it did if v3 was activated twice instead.

**Cause.** Beyond its eight past rollouts, the record kept only the last rollback, which the cordon forbids. Any repeated release ended even that one, since the record could not say for which release it was undone.

**Fix.** The record has `reselections`: the rollbacks that no later one covers, and the repeated releases after them. A server skips a rollback only if its own release was selected again. `replaced_rollback` no longer expires.

**Rejected.** By reasoning: keeping rollbacks among the eight past rollouts, which would displace the outcomes that commands need.

**Cost and limits.** Up to 32 releases in each channel's record. [A later fix](cordoned-server-misses-over-32-rollbacks.md) keeps more where a server needs them. Nodes of the fifth version ignore the field, so they may follow an undone rollback, as they would have if they had been running.

**Tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestCordonedServerFollowsTheLastRollbackThatConcernsIt`, `TestRepetitionsDisplaceNoRollback`, `TestCordonedServerFollowsAMissedRollbackAfterAnother`.
