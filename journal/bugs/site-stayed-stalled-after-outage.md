# A site kept importing from distant sites after an outage

**Found by.** A model, with a generated target in the simulator.

**How it showed.** After its link returned, a site took the rest of the release from the sites beyond its neighbor: 1.75 copies crossed the link into that neighbor (simulated).

**Cause.** Only an import from a nearest site ends a stall. But a stalled site preferred any site whose path had failed less often, and the outage had failed only the nearest path.

**Fix.** A distant site no longer counts as healthier than a nearest one.

**Test.** `TestSiteReturnsToItsNearestSiteAfterAnOutage` had 1.83 copies into the neighbor before.
