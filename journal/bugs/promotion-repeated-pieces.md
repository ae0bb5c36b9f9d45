# A promotion downloaded its pieces in flight twice

**Found by.** CI.

**How it showed.** Under load, a server in `TestPromotionUsesBaseOfEachChannel` received 5.2% more than `publish` had reported.

**Cause.** A streamed promotion takes the ID of the known release at its commit. Closing the draft dropped the pieces in flight, which its successor fetched again.

**Fix.** A closing replica requests nothing more, and waits up to 500 ms for those pieces. It also keeps its delta coders until it is closed. A source that fits in memory gets no draft while it has the size of a recent release and no new piece, so its ID never changes.

**Other options.** Under `-race`, the test still failed 2 of 5 times with the wait alone, and 4 of 15 with the coders too. With no draft, it passed 16 of 16.

**Cost and limits.** A hung peer delays the successor, or a shutdown, by 500 ms. A promotion of over 256 MiB [gets no draft either](streamed-promotion-changed-its-id.md). The test kept failing now and then for [another reason](promotion-outran-the-origins-delta-coder.md).

**Tests.** `TestDrainWaitsForRequestedPiecesUntilItsContextEnds`, `TestPromotionUsesBaseOfEachChannel`.
