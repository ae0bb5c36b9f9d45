# A site outage during hooks failed a good release

**Found by.** A model, as a tester, with real processes.

**Symptom.** No hook failed, but the other site halted, and the script rolled back. It took a tracker's restart during the outage, or racks in their last hooks.

**Cause.** A rack counted as cut off only with a server that had not switched, and whose last report the tracker's process had received.

**Fix.** Restored reports count too. So does a rack that goes silent at once, with a server whose hook had finished.

**Cost.** A restarted tracker does not attribute a wholly silent rack to the release. A tester thus got `succeeded` for a release that had killed most servers; that outcome is now `unknown`.

**Tests.** `TestOutcomeIsUnknownWhileMostServersAreSilentSinceTheirHooks`, `TestRestartedTrackerTakesASilentRackForCutOff`, `TestSilentCanariesDoNotFailThePromotion`.

**Successors of deleted tests.** `TestPartitionedRacksStopNoOther`, `TestShortSilenceFailsNoRollout`
