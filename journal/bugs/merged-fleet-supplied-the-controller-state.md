# A merged fleet supplied the state of the controller

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After `trackers recover --merge-strays`, a halted plan of the selected fleet reached every server. Its failed server had been removed, and the other fleet had the later command.

**Cause.** `HasDiscarded` told histories apart by their epochs, which two fleets that were never recovered share. The later state won.

**Fix.** A state at the last position of another history also counts as discarded. Positions have a random part.

**Cost and limits.** That does not identify a state of the same epoch that precedes its history's last record. The servers' [copies](lost-disks-ended-a-halt.md) then return the halt, unless those of the other history have a higher epoch.

**Test.** `TestRecoveryDiscardsAnotherHistoryOfTheSameEpoch`.
