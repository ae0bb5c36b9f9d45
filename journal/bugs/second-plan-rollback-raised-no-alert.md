# The alert missed a plan's rollback that followed another

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `RackswarmPlanRolledBack` stayed silent for an hour.

**Cause.** The rule compared the gauge with its value an hour earlier.

**Fix.** It also fires if the gauge has changed within that hour.

**Cost and limits.** A second plan that starts and fails between two scrapes is still missed.

**Tests.** A case of packaging/prometheus/alerts_test.yml.
