# A slow claim ended the soak time without a survivor

**Found by.** A model, after `TestSoakTimeSparesHalfOfTheUncordonedServers` failed in CI. It failed in 13 of 84 runs.

**Symptom.** One more server than half of the rack switched to a release that had crashed all the others. This was seen in virtual time only.

**Cause.** A claim waits over 5 s for a dead peer. It then compared the soak time with the clock, although the other peers had answered at its start, and had crashed since.

**Fix.** A claim counts a peer's uptime only until its own start. A trial had the same mistake.

**Wrong guess.** A race between two reads of the attempt log. A trace showed that the extra claim came 15 s after the others.

**Cost.** A claim that spans the end of the soak time is repeated.

**Test.** `TestAnswerFromWithinTheSoakTimeDoesNotEndIt`. The test above is unchanged, and then passed 96 of 96 runs.

**Successors of deleted tests.** `TestSoakTimeSparesHalfOfTheAvailableServers`, `TestHealthyTimeCoversOnlyConsecutiveReportsOnOneRelease`
