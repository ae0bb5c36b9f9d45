# Emptied trackers forgot a failed canary that had left

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** An ephemeral canary failed its hook and was scaled in. The sole tracker started with an empty disk, and `activate` then promoted the release. In the simulation, the failures of a rolled-back plan were lost too.

**Cause.** The servers' copy had only the failures behind a halt of an unfinished rollout. One failed canary sets none, and a rollback finishes its plan.

**Fix.** The copy also has the failures of the staged release, and of a plan whose rollback is active.

**Cost.** Every server writes its history when those failures change.

**Open.** Once another command has replaced the release or that rollback, its failures leave the copy. If the failed servers then leave and the trackers lose their disks, the release can be selected again without `retry-hook`. A fix must restore rollouts that the record no longer selects, and fit them into the copy's 4 KiB. It was not attempted.

**Tests.** `TestFailureOfARemovedServerOutlastsEmptiedTrackersWithoutAHalt`. Expected failure: `TestFailureOfAReplacedReleaseOutlastsEmptiedTrackers`.
