# The report of a rolled-back plan counted its failed server as done

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** A server failed its health check during the bake. The report said `1 of 3 done` and gave no reason, and that of the rollback named `an unknown operator`.

**Cause.** The controller records a failure and the rollback in one change, so no snapshot had both the failure and the release. No command starts such a rollback.

**Fix.** A report that leaves the record takes the failures from the controller, and `Failure` names the first. The rollback's report names the failed plan.

**Cost.** One optional field, `rolled_back_release`.

**Tests.** `TestReportOfRolledBackPlanNamesItsFailedServer`
