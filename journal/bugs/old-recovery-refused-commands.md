# An old recovery refused commands on a new tracker

**Found by.** A model, as an independent tester.

**How it showed.** Long after a recovery, most servers died and the tracker moved. `rollback` failed with `only 2 of 6 servers have accepted the last recovery`.

**Cause.** Each tracker counted those servers again for every command, from its own reports.

**Fix.** The first operator's command that finds them sets `is_recovery_accepted`, which the tracker checks, and later records inherit.

**Second route.** A later tester ran only publishers' commands after the recovery. They cannot set that field, so emptied trackers refused every `rollback` while most servers were down.
A recent release whose selection has passed the check in this epoch now proves the acceptance too.

**Cost and limits.** One field in the record. If no command that needs the check has selected a release since the recovery, and no operator has run one, the servers are still counted.

**Tests.** `TestRecordRemembersThatARecoveryWasAccepted`, `TestSelectionThatPassedTheCheckProvesThatARecoveryWasAccepted`.
