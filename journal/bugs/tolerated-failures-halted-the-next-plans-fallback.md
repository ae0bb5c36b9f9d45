# Tolerated failures halted the next plan's fallback

**Found by.** A model, as an independent tester.

**How it showed.** A server that returned during the next plan did not get the fallback, whose own plan had tolerated two failures in that rack.

**Cause.** The limit was read from the record, which has only the active release's plan.

**Fix.** The rollout stores its limit.

**Cost and limits.** Trackers that lose their disks after the next plan has begun lose that limit.

**Test.** `TestToleratedFailuresHaltNoFallbackOfTheNextPlan`.
