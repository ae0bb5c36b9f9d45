# A halt ended when the trackers and the failed servers lost their disks

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A failed plan reached every server without a command, and a halted release ran two more hooks.

**Cause.** Only those disks stored the failure, and an empty server got a clean entry.

**Fix.** If a cluster starts without the active release's rollout, each server that first reports no release has an unknown result. It counts like a silent one, from its step on, while another server still runs an earlier release.

**Not chosen.** A definite failure. It would roll a good plan back because of a new server.

**Cost and limits.** A new server at that moment suspends its rack or the plan until `clear-halt`.

**Tests.** `TestHaltOutlastsTheDisksOfTheTrackersAndTheFailedServers`, `TestEmptiedServersOfAFinishedRolloutNeedNoCommand`.

**Second fix.** That rule found no evidence in a channel's first release, with trackers restored from before the failure, or once the failed server had loaded the fallback or left. The controller now sends the failures behind a halt to every server, which stores and reports them. A controller that lacks them adds them again. An epoch, which grows whenever a failure ends, keeps the copy of a returning server from restoring an ended one.

**Not chosen.** Suspending for every empty server after any restart of the trackers. A restart looks like a restore, and a first `publish` like lost state, so plain use would need `clear-halt`.

**Its cost and limits.** Each server writes its activation history when a halt's failures change, and its report grows by about 50 bytes for each. The copy holds about 70 failures, which keep a plan halted whatever it tolerates. A halt is still lost with the disks of all trackers, of the failed servers, and of every server that has received the copy, since no node then has evidence. Agents of `57610f4` store no copy.

**Its tests.** `TestHaltOfAFirstReleaseOutlastsLostDisks`, `TestHaltOutlastsRestoredTrackersAndEmptiedServers`, `TestHaltOutlastsRemovedServersAndRepeatedLossesOfTheTrackers`, `TestOutdatedBackupRestoresNoFailure`, and with real processes `TestHaltOfAFirstReleaseOutlastsTheDisksOfTheTrackerAndTheFailedServer`.
