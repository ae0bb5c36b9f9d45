# A plan that rolls back just before a fix is listed as superseded

**Found by.** A model, in a recorded history, and then with a script on real processes.

**How it showed.** A fix committed 0.36 s after a plan's rollback. `events` had `rollout_rolled_back`, and `releases` the outcome `superseded`. No server was affected.

**Cause.** The fix signs the outcome from a snapshot that precedes its commit. `newOutcomeTable` lets a tracker's later observation correct that only for a release without a plan.

**Open; no fix was attempted.** That exclusion is needed for a recorded success, and probably not for a recorded rollback.

**Test.** Expected failure: `TestPlanThatRollsBackJustBeforeAFixHasFailed`.
