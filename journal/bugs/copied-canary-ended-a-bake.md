# A copy of a canary's disk ended its bake

**Found by.** A model, as an independent tester.

**How it showed.** After any restart of the trackers, a server of a later step that started from a canary's data directory, or a relabelled canary, moved the plan to that step.

**Cause.** `restoreStep` ran in every pass of every later cluster, and took any server that ran the release for a granted one.

**Fix.** It runs only if the trackers have lost the rollout, and reads only the servers that the new cluster found at its start or had not heard.

**Cost and limits.** Trackers that are restored from a backup of the running plan repeat its steps from there. A copy that already runs when the trackers lose their disks still counts as granted.

**Test.** `TestCopyOfACanaryEndsNoBakeAfterTheTrackersRestart`.
