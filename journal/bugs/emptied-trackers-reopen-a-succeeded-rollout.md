# Emptied trackers reopen a succeeded rollout (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** A publication has succeeded, and two servers later become unhealthy. Once the trackers have lost their disks, it counts as failed, and the next failed plan rolls back past it. Failures that an earlier plan has tolerated likewise halt its release as a fallback.

**Cause.** Only the controller's state has the success of a publication, and the tolerance of an earlier plan.

**Fix.** None was attempted. A server's confirmation does not prove a publication's success, since it also follows a healthy minute. The [copy that every server stores](lost-disks-ended-a-halt.md) could carry both values.

**Tests.** The expected failures `TestEmptiedTrackersFailNoSucceededPublication` and `TestToleratedFailuresHaltNoFallbackAfterTheTrackersAreEmptied`.
