# Stopped services under a cordon discredited a release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two of three servers were cordoned, with their services stopped. The next plan failed, and rolled back by two releases.

**Cause.** `countResults` counted their failed health checks, so the command signed the active release as not good.

**Fix.** A cordoned, unhealthy server counts only if the controller has a failure of it from before the cordon.

**Cost.** A cordon also hides a failed health check that began after the release's success.

**Test.** `TestServicesThatAreStoppedUnderACordonDiscreditNoRelease`.
