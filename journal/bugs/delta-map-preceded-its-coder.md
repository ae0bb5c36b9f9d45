# An origin offered a delta map before it had the coder

**Found by.** `TestPromotionUsesBaseOfEachChannel`, on two starved cores: the server received 13% more than `publish` had reported.

**How it showed.** In one of about 100 traced runs, the other channel's server sent seven plain pieces. With a delay of 100 ms in the origin's building of a coder, three of three runs failed, and the scheduler still had the origin's old base rank.

**Cause.** An [earlier fix](promotion-outran-the-origins-delta-coder.md) relies on the origin offering a stored map only after its coder. But the coder read the map from the offered document, so it was always built one pass later.

**Fix.** The coder reads the loaded bytes. With the same delay, six of six runs pass.

**Cost.** None.

**Test.** `TestStoredMapIsOfferedOnlyAfterItsCoderIsBuilt` failed before the fix.
