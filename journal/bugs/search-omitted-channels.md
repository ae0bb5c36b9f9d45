# The dashboard's search covered only 12 channels

**Found by.** A model, as an independent tester.

**How it showed.** With 13 channels, the search for a running server showed `0 of 12`.

**Cause.** It searched the channels that have a card in the header.

**Fix.** It searches all of them, which the page had already described.

**Test.** `TestSearchCoversChannelsWithoutACard`.
