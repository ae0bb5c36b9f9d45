# The dashboard showed traffic that it had not observed

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** After a tracker's restart, rack cards gave 0.82 copies. An idle fleet showed its last rates for a few seconds. A chart drew traffic while a rack was stopped. A killed rack made 115 kB of random data count as saved. A suspended tracker gave its return as the start.

**Cause.** Only the table of site links checked `IsTrafficUnknown`, and only if a report existed. A rate is a mean over a window. The chart interpolated from the last rate across the wait, whose first sample could also be dropped. Bytes that a killed server had not reported counted as reused.

**Fix.** Cards and table share one check, and a rollout without a report has unknown traffic. A link has a rate only while a node behind it downloads. The chart falls to 0 at the start of a wait. After an interrupted download, a shortfall of the counters of up to 2% counts as transferred. A missed start reads `before TIME`.

**Cost.** After a server's crash, the saved bytes can be up to 2% of the release too low.

**Wrong guess.** That a restarted agent's first report has its resumed bytes. It has none, so the first fix passed its test and still claimed 197 kB. Counting only the bytes that appear at a server's return still claimed 16 kB.

**Tests.** `TestRackCardShowsOnlyObservedTraffic`, `TestChartShowsNoTrafficDuringAWait`, `TestSampleBeforeAWaitIsKept`, `TestUnreportedBytesOfAKilledServerAreNotSaved`, `TestMissedStartIsAnUpperBound`
