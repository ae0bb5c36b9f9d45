# Emptied trackers reopened a succeeded rollout

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A publication had succeeded, and two servers later became unhealthy. Once the trackers had lost their disks, it counted as failed, and the next failed plan rolled back past it. Failures that an earlier plan had tolerated likewise halted its release as a fallback.

**Cause.** Only the controller's state had the success of a publication, and the tolerance of an earlier plan. A server's confirmation does not prove a publication's success, since it also follows a healthy minute.

**Fix.** The [copy that every server stores](lost-disks-ended-a-halt.md) has both values for the active release and its fallback. A success from a copy ends no halt that the trackers have kept, since it may be of a discarded history.

**Cost.** Every server of a channel with hooks or a plan writes its history and reports once more after a success, and after the next release begins. Agents of `57610f4` store no copy.

**Tests.** `TestEmptiedTrackersFailNoSucceededPublication`, `TestToleratedFailuresHaltNoFallbackAfterTheTrackersAreEmptied`. `TestSuccessOfAnEarlierReleaseEndsNoHalt` checks that an outdated copy displaces no halt.
