# A server that reverted behind a partition got no grant for a minute

**Found by.** A model, in a recorded history, and then with a script on real processes.

**How it showed.** A hook failed during a partition of 8 s, and the server reverted. After its return, it followed a `rollback` 60 s late, and a plan whose first step it was waited as long.

**Cause.** `isLaterThan` took a lower `RunningPosition` of the same process for an outdated report. A revert lowers it too, so the controller counted the server as unreachable for `rollout.LossTimeout`.

**Fix.** A report is not outdated if it has the failure of the accepted `RunningPosition`, and no `retry-hook` has followed that failure, or if it has a later record. Without the condition on `retry-hook`, a delayed revert would fail a successful retry.

**Rejected.** A sequence number in the report, which agents of earlier versions lack.

**Cost.** None.

**Test.** `TestRevertBehindAPartitionIsNoOutdatedReport`.
