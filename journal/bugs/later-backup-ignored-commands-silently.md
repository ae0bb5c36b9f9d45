# A server from a later backup ignored commands without a reason

**Found by.** A model, as a tester, with real processes.

**Symptom.** Its backup was newer than the restored fleet, or from an earlier authority, and `state/records` was deleted as the manual says. It stayed `verifying`, and waits timed out.

**Cause.** Its last activation had a higher position than any record, and nothing else revealed the other history.

**Fix.** `status` and `--wait` give the cause and the remedy. As with any two histories, an operator decides.

**Rejected.** By reasoning: discarding the position. A server that catches up with a stale peer would then go back by itself.

**Cost.** None.

**Tests.** `TestHistoryAboveTheNewestRecordHasAReason`.
