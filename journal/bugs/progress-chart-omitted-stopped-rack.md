# The progress chart showed 100% with a stopped rack

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** With a rack stopped at 12%, the chart gave 100% for the slowest rack and for the verified share.

**Cause.** Both fractions omitted unreachable servers.

**Fix.** Such a server counts with its last report, as in the headline.

**Cost.** A rack that is down throughout keeps the slowest rack at 0%.

**Tests.** `TestSamplesCountAStoppedRackWithItsLastReport`
