# Emptied trackers forgot a failed canary that had left

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** An ephemeral canary failed its hook and was scaled in. The sole tracker started with an empty disk, and `activate` then promoted the release. In the simulation, the failures of a rolled-back plan were lost too.

**Cause.** The servers' copy had only the failures behind a halt of an unfinished rollout. One failed canary sets none, and a rollback finishes its plan.

**Fix.** The copy also has the failures of the staged release, and of a plan whose rollback is active. After another command has replaced a release without a success, it keeps four of its failures, for the last eight such releases. Trackers restore their rollouts, unless the earlier cluster has selected the release again: the copy is then outdated, and would roll back a good plan.

**Cost.** Every server writes its history when those failures change, and its reports keep up to about 2 KiB of them. One failure refuses a release, so the limit of four matters only after a `cordon` or a `retry-hook` for exactly those servers.

**Tests.** `TestFailureOfARemovedServerOutlastsEmptiedTrackersWithoutAHalt`, `TestFailureOfAReplacedReleaseOutlastsEmptiedTrackers`, `TestFailureOfAReplacedReleaseOutlastsAClearHaltOfAnother`, `TestOutdatedFailureOfAReplacedReleaseFailsNoLaterPlan` and `TestFailureBackupLimitsTheFailuresOfReplacedReleases`.
