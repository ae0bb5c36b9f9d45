# An old recovery refused commands on a new tracker

**Found by.** A model, as an independent tester.

**How it showed.** Long after a recovery, most servers died and the tracker moved. `rollback` failed with `only 2 of 6 servers have accepted the last recovery`.

**Cause.** Each tracker counted those servers again for every command, from its own reports.

**Fix.** The first operator's command that finds them sets `is_recovery_accepted`, which the tracker checks, and later records inherit.

**Cost and limits.** One field in the record.

**Tests.** `TestRecordRemembersThatARecoveryWasAccepted`.
