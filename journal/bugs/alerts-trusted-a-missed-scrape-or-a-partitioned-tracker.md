# A missed scrape or a partitioned tracker changed alerts

**Found by.** A model, as an independent tester.

**How it showed.** With `promtool` only. One missed scrape raised `RackswarmPlanRolledBack` an hour later, for a rollback of any age. A tracker that reported no failure suppressed `RackswarmRolloutFailed`.

**Cause.** `offset 1h` had no sample, and `min by` included a tracker that is cut off from the fleet.

**Fix.** The first rule takes the last sample of the day before. `RackswarmRolloutFailed` and `RackswarmChannelStalled` use only trackers that can commit, if there are any.

**Tests.** The last three cases of `packaging/prometheus/alerts_test.yml`.
