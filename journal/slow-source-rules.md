# Folding the rules for slow sources

**Problem.** [Estimated completion](completion-time.md) had been added beside the older rules, and the swarm still had 187 parameters and constants. Several rules gained nothing at real size.
Figures are simulated path bounds unless marked, and means of two seeds. *Small* is 150 MB at 50 Mbit/s, and *fast* is 60 GB at 25 Gbit/s with links of 120 ms. A model did the work.

I deleted all candidates at once, ran 60 fault cases and 90 degraded networks, and traced each loss. Commit `356774d4` has the result, and its parent the old rules.

## What the traces showed

The second row is an ablation. The others compare the versions before and after, on the case that each change was made for.

| Cause | Change | Before | After |
|---|---|---|---|
| A timeout was four mean latencies, and the slow transfers raised that mean. So they filled a window for 25 s. | A window is late once it holds four times what its rate allows, and its leases then have a fixed deadline | Fast, a supplying rack at 1% from 7 s: 1.50 | 1.20 |
| Late transfers completed, and their latency lengthened the average of the rate, so the window grew for 10 s | They add no latency to a window | The same from 3 s, five seeds: 1.42 | 1.30 |
| A transit site was sampled every 3.4 s, and needed two samples | Every second. The lead that starts a trial is unchanged. | Fast: 1.23; a hub 1.24; one that becomes slow 1.60 | 1.20; 1.21; 1.23 |
| At 360 ms the handshake outlasted the timeout for a silent source, so each trial began with a failure | A source in a site that is not linked gets half as long again | Two slow sites: 1.36 | 1.31 |
| Offers to slow sites filled the egress window of a hub with a new scheduler | It does not limit a site whose transfers complete in time | 5.9 GB in 8 s | 7.1 |
| Those offers filled the quota of the racks beside the origin | They leave a fifth of it | A tree of 13 sites: 1.42 | 1.27 |
| A late member's pieces were imported again although it served them | They count while it can pass them on before the rack finishes | Mixed ports: 1.21 copies | 1.15 |

## Deleted

| Rule | Loss without it | What covers it |
|---|---|---|
| Slow ingress | Small: 1.07 to 1.23 | A rack is late by its next piece too, and a lease by one from the same supplier to another rack: 1.07 |
| Overdue imports | A site link at 5%: 1.18 to 1.43 | A lease is late by another supplier's latency, once the racks cannot wait: 1.19 |
| A rack that is behind catches up | An uneven hub: 1.15 instead of 1.11 single-copy bounds | Nothing |
| Late starts | None in the tests | |
| An idle complete rack sends one piece | A late rack beside a slow origin: 5 s to 12 s | No rack takes a share from a seed once the site has every piece: 5 s |
| Proven sources; the sole report in a rack of two | None in 30 degraded fleets | Late members |
| The credit of a bypass, with nine constants | None | It lasts while it gains `LateFactor` |
| The thresholds of a yielding seed, and its allowance for latency | A tree of 13 sites: 1.42 to 1.85 | The reserved quota above |
| The thresholds of a scheduler's hand-over | `faults/scheduler-throttled`: 1.09 to 1.17 floors with no hand-over | It hands over if its rack is late: 1.09 |

The durations, gains and factors of the three kinds of trial became `OverdueTime`, `MinTrialGain` and one backoff.

## Kept, after deleting them failed

| Rule | Without it |
|---|---|
| A failed path yields to one with fewer failures | The last piece alternates between two dead paths: 3.6 floors, or no end |
| A blocked rack is not retried for the last pieces | The site never requests them elsewhere |
| A direct trial ends once it stops growing | Trials starve the leases: a timeout |
| A suspect yields the uplink; a rack's other downloads count against a trial | 1.34 instead of 1.22 copies into a site; 8% duplicates with subsets |

## Wrong guesses

- A path is late by its time per piece. With two transfers in flight, a long round trip confirms itself: a bypass stayed at a fifth of its rate.
- A lease from another site is late as soon as another supplier is faster. A site then lost its slow link's share: 1.30 against 1.19. Inside a site that rule gains: 1.18 against 1.22 on `target/small/917`.
- One lease beyond a late window, from an unused server. It gained 0.35 at first, and 0.01 once a late window had a deadline.
- A rack is late if its fastest path is slower than any path of another rack. The only rack with the delta base, behind a long link, would then be late against the racks that it supplies: 5.7 floors, against 2.5 before and 2.7 now. No test covered that; I found it by reading.
- A late rack requests nothing from other sites. With subsets no other rack needs its pieces, and it starved for 4 s.

## What stands in the way

| Known issue | Measured | Why |
|---|---|---|
| Slow transit sites | 1.20; two in a row 1.31; a healthy chain 1.14 | The trial starts after 3 s, but its connections need 8 to 12 s to fill a route of 240 to 360 ms. |
| One of the origin's two racks becomes slow | 1.15 to 1.43 | Two ports then carry the exchange and three sites, 1.7 of 2.0, and a scheduler's hand-over loses its windows. |
| A server joins beside a slow peer | 1.37 copies | The peer alone holds 0.38, and sends 0.05 of it in a floor. So 1.33 is the least that meets the time. |
| Most servers of a rack are degraded | 1.3 to 2.5 copies into a site | Each must find the one working source by itself. With 11 of 12 refusing connections in nine racks, one run in eight exceeds 10 floors, before and after. |

## Size

The swarm has 61 parameters and 88 named constants, against 58 and 129 at `c0ddc4a6`. Changes to the jitter tolerance and the gateways account for some of that.

## Fault scenarios

Floors of `faults/NAME` with 40 MB: this version, then `c0ddc4a6`. Measured, with correct bytes in every run that finished.

| Fault | 36 servers alone on 4 cores | 24 servers, both versions at once on them, before the last five changes | 48 servers, 16 fleets on 32 saturated cores: two runs each |
|---|---|---|---|
| `rack-killed` | 1.19; 1.19 | 1.35; 1.24 | 1.82, 1.91; 1.66, 1.59 |
| `site-link-cut` | 1.28; 1.29 | 1.28; 1.34 | 1.65, 1.60; 1.64, 1.46 |
| `scheduler-killed` | 1.20; 1.17 | 1.25; 1.24 | 1.54, 1.53; 1.42, 1.49 |
| `scheduler-throttled` | **1.27**; 1.18 | 1.33; 1.23 | 1.77, 1.71; 1.62, 1.49 |
| `scheduler-paused` | | | 1.44, 1.38; 1.39, 1.39 |
| `holder-throttled` | | | 1.42, 1.40; 1.38, 1.29 |
| `rack-peers-throttled` | | | 2.10, 2.02; 1.69, 2.32 |
| `peer-stall` | | | 1.60, 1.57; 1.45, 1.50 |

The last column was a mistake of method: it measures CPU time, of which this version used about 8% more. A first pair of those runs, on a contended host, had `c0ddc4a6` slower in most rows. It is left out.
`scheduler-throttled` took 1.26 before the rules were folded too, and the simulator gives 1.09 for both versions. So the cause is probably in the transport; it is not traced.
The tail of `site-link-cut` with 480 servers was not run again, and nor were the faults of senders, uplinks, disks, indexes and trackers.
