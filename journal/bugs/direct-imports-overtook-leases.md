# Direct imports overtook working leases, or never started

**Found by.** A model, in the simulator.

**How it showed.** In a healthy chain of four sites, 1.04 to 1.05 copies entered the racks of the last. Behind a slow site, 3.7 crossed its link (simulated).

**Cause.** Where the supply is limited further upstream, a direct import learns of each new piece before the schedulers have leased it. It so replaced the regular supply, which counted as a gain, and each rack fetched its own copy.

**Fix.** A direct import takes only the pieces that an incomplete source has had for a second. A server that depends on such sources finishes up to 2 s later.

**Two more, which a change of the random numbers exposed.** The relays of probes and the sources of direct imports were drawn by scanning or shuffling the whole membership, and are now sampled.

- In 2 of 59 seeds, a server that accepted no connections stayed at 5% for the 6 minutes simulated. Its rack's capacity came from the manifest alone, so it expected no further lease for that long, and started no trial. The latency of its last lease now bounds that wait, and all 59 finish within 25 s.
- In 4 of 8 seeds, a member still followed a scheduler that had yielded, 5 s after a partition healed. A member that hears a second scheduler now reports at once, and is redirected.

**Tests.** `TestTransitSiteBehindASlowLinkIsNotBypassed`, `TestServersThatAcceptNoConnectionsFinish` and `TestTwoSchedulersMergeAfterPartition`.
