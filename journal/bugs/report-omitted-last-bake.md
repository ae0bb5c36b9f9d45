# A plan's report omitted its last bake

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** Two steps with `--bake 20s` were `completed` after 21 s, and the first bake counted as `activation`. `status` said `is baking for 20s` throughout, which read as an elapsed time.

**Cause.** The report ended with the last hook, without regard to the plan.

**Fix.** It stays in progress while the plan does, and a bake is a cause of its own. `status` says `is baking until its servers have been healthy for 20s`.

**Cost.** `limited_by` has a new value, `bake`. A plan that is replaced during its last bake is `superseded`, as in `releases`.

**Not done.** No page shows the remaining time, since a snapshot lacks the servers' healthy time.

**Tests.** `TestReportOfPlanIncludesEveryBake`, `TestPlanThatIsReplacedJustAfterItsSuccessHasCompleted`
