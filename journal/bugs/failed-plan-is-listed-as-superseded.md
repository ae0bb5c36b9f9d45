# A plan that rolled back just before a fix was listed as superseded

**Found by.** A model, in a recorded history, and then with a script on real processes.

**How it showed.** A fix committed 0.36 s after a plan's rollback. `events` had `rollout_rolled_back`, and `releases` the outcome `superseded`. No server was affected.

**Cause.** The fix signs the outcome from a snapshot that precedes its commit. `newOutcomeTable` let a tracker's later observation correct that only for a release without a plan.

**Fix.** A tracker's report has `has_plan_failed` if the plan had rolled back or was halted when its release left the record, and that corrects a signed `superseded`.

**Rejected.** To accept every failed report: a plan that is replaced with a tolerated failure has one too.

**Cost.** One more field in the report. Trackers of earlier versions do not set it.

**Tests.** `TestPlanThatRollsBackJustBeforeAFixHasFailed` and `TestPlanThatFailsJustBeforeItsReplacementHasFailed`.
