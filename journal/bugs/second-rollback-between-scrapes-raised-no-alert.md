# A second rollback between two scrapes raised no alert

**Found by.** A model, as an independent tester.

**How it showed.** A plan failed within 2 s, after an earlier rollback. The gauge was 1 in every scrape.

**Cause.** No metric identified the rollback.

**Fix.** `rackswarm_fleet_plan_rollback_sequence` does, and the alert fires when it changes.

**Cost and limits.** One more series for each channel.

**Test.** `packaging/prometheus/alerts_test.yml`.
