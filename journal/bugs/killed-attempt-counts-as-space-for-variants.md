# A killed attempt counts twice as space for variants

**Found by.** A model, as an independent tester, with real processes. It is open.

**How it showed.** A `publish` with variants was killed, and repeated under the same name with `--allow-eviction` and files that could never fit. The second variant evicted two last copies, and the third was refused.

**Cause.** By reading, `checkVariantSpace` adds the size of the earlier upload with that name to the origin's available space, which can include those bytes already.

**Fix.** None was attempted. Without that addition, the repetition of an interrupted upload could lose its consent. The origin would have to report how much of the earlier upload it counts as used.

**Test.** The expected failure `TestEarlierAttemptThatOccupiesNoSpaceAddsNoneForVariants`.
