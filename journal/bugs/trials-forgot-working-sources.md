# Trials of direct imports forgot the sources that worked (partly open)

**Found by.** A model, with generated degradations in the simulator.

**How it showed.** Where one server of each rack was healthy, it took up to 9.4 floors, and one case was unfinished after 3 minutes.

| Cause, from traces | Fix |
|---|---|
| Each trial drew its sources at random, and a good one was forgotten once it had no missing piece. Each miss tripled the backoff. | A node keeps the last 8 sources that delivered a piece within a second, and asks them first. A repeated trial asks three times as many random ones. |
| A server whose leases mostly named degraded sources started no trial above 2% of its uplink. | With a failed or late lease, the threshold is the usual quarter. |
| A failed trial restarted the measurement of a stall, so the next one often allowed no transit. One server received nothing for a minute. | The measurement continues during a stall. |
| Another site sent pieces that a source in the own site had. | It no longer does, if that source is at least half as fast. |

| Seeds 2001 to 2400, simulated | Before | After |
|---|---|---|
| Unfinished | 1 | 0 |
| Above 3 floors | 11 | 8 |
| Most floors of a finished case | 6.7 | 5.0 |
| Mean copies into a site, and into a rack | 1.31, 1.14 | 1.27, 1.16 |

The last two variants were compared on those seeds, so the gain may be overstated. Single seeds move by a floor or more with any change: 2362 rose from 2.4 to 4.2.

`faults/rack-peers-throttled` shows no gain on real processes. Its first rollout took 1.76 floors before and 1.79 after, with 2.47 and 2.66 copies into a site (measured once each, on a busy machine).
In six simulated seeds with 8 servers per rack, its mean copies into a site fell from 2.04 to 1.82.

**What failed.**

| Attempt | Result |
|---|---|
| Keeping the subscription to a good source that has no missing piece | Behind two slow transit sites, 3.9 bounds instead of 2.1 |
| Asking the node's own subscribers first | Peers that accept no connections are subscribers too: 7.2 floors in one case |
| Sources of leases before any trial has run | One seed of the stalled agents exceeded 1.1 copies. |
| No sources of leases | Seed 1088 was unfinished after 3 minutes. |

**What remains.** Peers that can download but not serve import for themselves until a scheduler that reaches them has identified the healthy server. Healthy servers of different racks find each other only by chance, and each imports from other sites until then.
A healthy server that gets an occasional lease beside slow importers starts no trial, as in seed 2362.
No argument shows that this cannot be fixed. Untried: a source that names its rack's most advanced server, or its other subscribers from the same site.

**Tests.** `TestHealthyServerAmongMixedDegradationsIsNearItsFloor`: seeds 78, 140, 1088, 2063 and 2319 failed before. Seeds 2100 and 2362, and `TestDirectImportsAmongDegradedPeersEnterASiteOnce`, are expected failures with upper bounds.
