# A pending recheck refused a sealed release

**Found by.** CI, and a model that ran the test in 12 loops at once.

**Symptom.** `TestChangedSharedFileIsRepairedBeforeTheSwitch` failed about once in 1,000 runs under load, on XFS and Btrfs, with `release is not sealed`. An agent with shared data would reread the whole release during its grant.

**Cause.** Damage in a clone makes every other open release recheck that piece. While any recheck of the active release was pending, the switch voided the exemptions of all files. A delay of 2 s in the rechecker made the test fail on both file systems with the same error.

**Fix.** A pending recheck ends the trust in the files that contain the piece, and in no other. A failed read still ends it for the whole release. With the same delay, the test passes.

**Cost.** None.

**Not done.** Repeating the check in `WaitSealed` would have satisfied the test, but agents do not call it. The test of a replaced active file had been loosened for the same cause, and is strict again.

**Tests.** `TestPendingRecheckEndsOnlyTheExemptionOfItsFile`, `TestExemptionOfACloneEndsWhenTheActiveFileIsReplaced`
