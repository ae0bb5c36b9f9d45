# A halt ended when the trackers and the failed servers lost their disks

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A failed plan reached every server without a command, and a halted release ran two more hooks.

**Cause.** Only those disks stored the failure, and an empty server got a clean entry.

**Fix.** If a cluster starts without the active release's rollout, each server that first reports no release has an unknown result. It counts like a silent one, from its step on, while another server still runs an earlier release.

**Not chosen.** A definite failure. It would roll a good plan back because of a new server.

**Cost and limits.** A new server at that moment suspends its rack or the plan until `clear-halt`. No evidence remains in a channel's first release, or if a restored tracker knows the rollout but not its failure.

**Tests.** `TestHaltOutlastsTheDisksOfTheTrackersAndTheFailedServers`, `TestEmptiedServersOfAFinishedRolloutNeedNoCommand`.

**Expected failure.** `TestHaltOfAFirstReleaseOutlastsLostDisks` and `TestHaltOutlastsRestoredTrackersAndEmptiedServers` show both limits in the simulation. The second has a backup from an earlier step of a plan. With one from the start of a `publish` to one rack, the halt stood.
