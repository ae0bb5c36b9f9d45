# A store that answered after 20 s was never read

**Found by.** A model, as an independent tester.

**How it showed.** With a delay of 22 s, a listing failed after 105 s, and a read was repeated until `--timeout`.

**Cause.** The transport had a fixed limit on the wait for a response, and a stalled listing was no temporary error.

**Fix.** Objects use the doubling `headerTimer` of the other sources. With `--timeout`, a stalled listing doubles its limit and is repeated.

**Cost and limits.** The first request for each slow object is wasted. Without `--timeout`, a page still has three attempts of 35 s.

**Test.** `TestSlowObjectIsAwaitedUntilTheTimeout` and `TestSlowListingIsAwaitedUntilTheTimeout`.
