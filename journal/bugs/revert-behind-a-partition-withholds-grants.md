# A server that reverts behind a partition gets no grant for a minute

**Found by.** A model, in a recorded history, and then with a script on real processes.

**How it showed.** A hook failed during a partition of 8 s, and the server reverted. After its return, it followed a `rollback` 60 s late, and a plan whose first step it was waited as long.

**Cause.** `isLaterThan` takes a lower `RunningPosition` of the same process for an outdated report. A revert lowers it too, so the controller counts the server as unreachable for `rollout.LossTimeout`.

**Open; no fix was attempted.** Accepting a report whose `FailedPosition` has reached the last `RunningPosition` would also accept an outdated revert after a successful `retry-hook`. A sequence number in the report would order both.

**Test.** Expected failure: `TestRevertBehindAPartitionIsNoOutdatedReport`.
