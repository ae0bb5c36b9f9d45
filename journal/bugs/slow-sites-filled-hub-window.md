# Sites behind slow links fill the egress window of a hub (open)

**Found by.** A model, with a generated target in the simulator.

**How it shows.** After the scheduler of a hub with one working rack was killed, a site behind a 5.6 Gbit link got 0.3 Gbit for over 4 s (simulated).

**Cause.** An egress window follows the rate that it has carried. The slowest sites are furthest behind, so they got its slots first, and their rate kept it small.

**Attempt.** The commit "Keep slow sites from filling a hub's egress window" exempted a site whose transfers are faster than the window's mean. The fast site then got 7.5 GB in the 8 s after the kill, against 5.5.
But a healthy chain received 1.09 copies instead of 1.01, and the sites behind a slow hub took 1.55 bounds instead of 1.23. Two narrower conditions changed neither, so it was reverted.

**Fix.** The offers from a rack to each other site have their own window, which may exceed the egress window while the uplink has spare rate. The fast site gets 7.7 GB. [Other changes](../full-target.md) removed the side effects of the attempt.

**Test.** `TestSitesBehindSlowLinksDoNotFillTheEgressWindowOfAHub`.

That fix was [taken out](../reverted-speed-work.md) with the speed work around it, so the test is an expected failure again.
