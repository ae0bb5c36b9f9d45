# Sites behind slow links filled the egress window of a hub

**Found by.** A model, with a generated target in the simulator.

**How it showed.** After the scheduler of a hub with one working rack was killed, a site behind a 5.6 Gbit link got 0.3 Gbit for over 4 s (simulated).

**Cause.** An egress window follows the rate that it has carried. The slowest sites are furthest behind, so they got its slots first, and their rate kept it small.

**Fix.** While the rack has sent less than half of the rate that it receives, the window does not apply to a site whose transfers are faster than the window's mean and its target. The export quota and the caps still do.

**Test.** In `TestSitesBehindSlowLinksDoNotFillTheEgressWindowOfAHub`, the fast site gets 7.5 GB in the 8 s after the kill, against 5.5 before.
