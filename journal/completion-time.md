# Slow sources and mixed ports

Figures are path bounds: a server's time, from its own start, over one copy at the lowest rate on its path. Headers alone cost 1.047.
*Small* is 150 MB at 50 Mbit/s, and *real* is 60 GB in 1 MiB pieces at 1 Gbit/s. Figures are simulated with one seed unless marked. A model did the work.

## The lab's throttle blocked ports

A token bucket filter splits an offloaded batch only when it is queued. Lowering the rate shrank the bucket below a queued batch, and the link then carried 0 bytes for good (measured, three of three runs).
Only a link with a standing queue was affected, so my first test, which throttled the second of two equal links, passed. The lab now drops the queue.
Earlier measurements of `set-rate` on a busy link may describe a dead peer. The simulator never had this fault.

## Ports of mixed rates

**Problem.** With ports at 1, 1/2 and 1/4 of the full rate, the full-rate servers took 2.26. Every server must upload about as much as it receives, so no port may idle.
A dump of every port showed the slow ones 90% busy. Fast servers with fast neighbors uploaded half of what they could, and those with slow neighbors received half.

| Change, cumulative | `cloud/mixed-ports` | `changing-ports` | 5 fast among 19 slow | Equal ports |
|---|---|---|---|---|
| 4 neighbors, 8 requests | 2.26 | 1.95 | 2.79 | 1.16 |
| 8 neighbors | 1.48 | 1.44 | 2.05 | 1.19 |
| 8 neighbors, 16 requests | 1.20 | 1.26 | 1.73 | 1.13 |
| 16 neighbors, 16 requests | 1.15 | 1.19 | 1.24 | 1.15 |
| 4 to 16 by the drift between neighbors, one request each | 1.15 | 1.18 | 1.38 | 1.16 |
| 1.5 requests each, if they complete within 250 ms | 1.16 | 1.17 | 1.22 | 1.15 |
| Late members are suspected | 1.14 | 1.14 | 1.16 | 1.17 |

An [earlier attempt](slow-ports.md) with more neighbors lost, because it kept eight requests. The count follows the drift, since each neighbor costs messages and a connection, and ports with spare rate need none.
Two requests per neighbor took a rack that servers join at 25 Gbit/s from 1.21 to 1.14, which replaces the request bias.

| Tried | Result |
|---|---|
| Request from the neighbor with the earliest estimated completion, instead of the least busy | 1.21 against 1.15: slow ports upload less. The estimate only limits the depth. |
| A limit of 120 ms instead of 250 | Three zones: 1.24 against 1.15 |
| Up to 12 or 24 neighbors | 1.30; no gain |
| Announce every 20 ms | 2.01 against 2.26 alone, and nothing with more neighbors |
| Announce the first 48 pieces at once | 0.005 better here, and an uneven chain took 1.18 instead of 1.15 |
| Late members do not import, but are not suspected | Throttled senders: 1.25 against 1.21 |
| A member is late at 1.5 times a peer's time, or by its rate alone | 1.29; 1.31 |

## Bursts

Subscribers chose at random only among pieces that one neighbor alone held. With two complete servers no piece was such, so all asked for the same lowest one. And they searched only the first 2,048 pieces.
Complete neighbors no longer count towards rarity, and the search goes on to pieces that no incomplete neighbor has.

| Burst | Before | After |
|---|---|---|
| 39 servers beside one, in two bursts | 1.39 (beside two) | 1.19 |
| 38 beside two, 6 GB in 1 MiB pieces | 2.06, with 16 neighbors | 1.11 |

## Ports slower than the uplink

The simulator gave 1.10, and real processes 1.34 to 1.50. Imports yield to any queue on their path, and the rack's own fetches queue at its ports. So the imports slowed until the ports had idle time.

| Measured: 120 MB, one run each, load average 150 | Old transport | Striped pieces |
|---|---|---|
| No change | 1.53 | 1.26 |
| 20 kB or 100 kB more budget for every lease | 1.25; 1.30 | |
| Fetches inside the rack have receive windows too | 1.26 | |
| The budget grows by what the ports' queue explains; by three times that | | **1.17**; 1.19 |

A constant would add to the queue of a shared uplink. The queue comes from the kernel's round trip to rack peers, because the latency of a fetch also includes a busy host's.

## Racks without the delta base

They got 80% of a relay's quota after the racks with the base, and nothing from an origin in their site. So their uplinks ran at 30%, beside an idle origin.

| Floors of the racks without; with the base. Limits: 0.68; 0.31 | Origin at 10 uplinks | Origin at one uplink | Three sites, slow links | Origin in a rack |
|---|---|---|---|---|
| Before this rule | 0.88; 0.34 | 0.92; 0.36 | 0.99; 0.36 | 0.87; 0.37 |
| The origin may serve them | 0.89; 0.34 | 0.93; 0.36 | 1.00; 0.36 | 0.88; 0.43 |
| And the whole quota | 0.78; 0.35 | 0.75; 0.45 | 0.77; 0.38 | 0.76; 0.61 |
| **The origin, and 90% of the quota** | 0.80; 0.34 | 0.76; 0.45 | 0.86; 0.35 | 0.82; 0.55 |

**The cost:** where the origin is the limit, the racks with the base finish later. I chose the time of the last server.

## Generated mixes

`TestGeneratedPortMixes` draws the fleet, each port's rate, changes of rate and late servers. Of ten seeds, to which nothing was tuned, eight were within 1.2. The others took 1.22 and 1.25, both with late servers; the cause was not traced.
Two had over 1.15 copies into a rack, 1.23 and 1.25, probably since the pieces of a late member are imported again.

## One rule

Work moves when another server would complete it `LateFactor` times as soon (`scheduler/completion.go`).

| Applies to | Estimate | Replaces |
|---|---|---|
| A member | Its missing pieces over its rate, against a rack peer's | `slowmember.go`, the bypass of base holders |
| The choice of an importer | Its latest lease, against another importer's | The trial of untried importers in `newrack.go` |
| A running lease | Its age, against a later lease of another importer | `cancelExcessImports` |
| A rack | Its remaining time, against another rack's | `outpaced.go` |
| A neighbor | Its queue times its time per piece | The request bias, slow neighbors, far-behind neighbors |

Three faults came to light while I traced racks of mostly degraded servers.

- A neighbor whose own dial had failed ended the subscription without notice, so a server stayed at 8% beside a peer at 78%. It now subscribes again: 4.6 to 2.4 floors, and 6.5 to 2.5.
- A suspect's reports never counted, so the last servers that could not serve passed for healthy. They now count if some neighbor works for it, which replaces `nonserving.go`.
- A scheduler behind a slow port delayed every report by a second. It now hands over: 3.1 to 1.9.

The 14 seeds of `TestHealthyServerAmongMixedDegradationsIsNearItsFloor` went from up to 5.0 floors to up to 2.9.

Wrong guesses: a lease that is late by a later one *on the same path* gained 0.1 with a slow egress, but took two degraded racks to 6 floors. Without an allowance for slow start, a link of 150 ms carried 8.8 GB in 12 s instead of 10.0.

## What each old rule gains

Each row disables one rule of `c0ddc4a6`'s scheduler, beside the new neighbor count. *Real* has one to four servers per rack. *Small* was run on 29 cases for every rule, and the row has the case that changed most, or for which the rule was written.

| Rule | Case | Real: with, without | Small: with, without | Now |
|---|---|---|---|---|
| Slow transit sites (`slowrelay.go`) | A transit site at 15% | 1.06, 6.95 | 1.21, 6.35 | Kept |
| Blocked racks (`blocked.go`) | A site's only copy is behind 2% | 1.06, over 11 | 1.14, 2.54 | Kept |
| Bypass of a site's suppliers (`bypass.go`) | The only rack with the base is at 2%; floors | 1.08, over 11 | 1.49, 53 | Kept |
| A trial of an idle path | A late rack, and an origin at 0.4%; floors | 1.08, no result | 1.55, 26 | Kept |
| Slower sites yield the seed (`seedyield.go`) | One of the origin's two racks at 1% | 1.05, 1.15 | 1.24, 1.32 | Kept |
| Peers that cannot serve (`nonserving.go`) | Three of four accept no connections | 1.08, 2.67 | 1.97, 2.20 | Replaced; small: 1.47 |
| Outpaced racks | One of the origin's two racks at 1% | 1.05, 1.05 | No loss | Replaced, since `target/small/407` needs it |
| Late members, as the new rule | One member of each rack at 30% | 1.13, 1.14 | 1.10, 1.40 | Replaces slow members |
| Estimates for a new rack | A rack joins | 1.05, 1.05 | No loss | Deleted |
| Bypass of a rack's base holders | The only one is at 0.1%; floors | 1.05, 1.05 | No loss | Deleted |
| Excess leases are cancelled | A rack falls to 2% | 1.05, 1.05 | 1.11, 1.16 | Deleted |
| A trial beyond the origin's quota | One of the origin's two racks at 1% | 1.05, 1.05 | No loss | Deleted |
| Slow ingress | A rack falls to 2% | 1.05, 1.05 | 1.11, 1.30 | Kept for short rollouts |
| Overdue leases are cancelled | A supplier of another site at 5% | 1.05, 1.05 | 1.12, 1.32 | Likewise |
| A rack that is behind catches up | One of the origin's two racks at 1% | 1.05, 1.05 | 1.24, 1.29 | Likewise |
| A scheduler behind a slow uplink hands over | Its uplink is at 1% | 1.07, 1.07 | 1.18, 1.23 | Likewise |
| An idle complete rack sends one piece | A late rack; floors | 1.08, 1.08 | No loss | Kept: a test of long links fails without it |
| Late starts | A rack joins | 1.05, 1.05 | No loss | Kept: a site that triples needs it |

Direct imports and their permits were not ablated: a server that reaches only the origin has no other supply. `transit.go` divides caps, and `starved.go` explains stalls.

That pass left 59 parameters and 128 constants, against 58 and 129. [A second pass](slow-source-rules.md) deleted most of the rules that this table keeps for short rollouts.

## Results

Measured on real processes, one run each unless a range is given, at a load average of about 130 on 32 cores. A full-rate port needs 24 s.

| Scenario | `c0ddc4a6` | Now | Copies into a rack |
|---|---|---|---|
| `cloud/mixed-ports` | 1.97 in an earlier test; simulated 2.26 | 1.17 | 1.07 |
| `cloud/changing-ports` | Simulated 1.95 | 1.16 | 1.05 |
| `cloud/burst` | 1.39 in an earlier test | 1.14 | |
| Ports at a quarter of the uplink, 160 MB, three runs | 1.37 | 1.13 to 1.19 | 1.03 to **1.18**; not traced |
| Half of the racks lack the base, 150 MB: those racks; the others | 1.5 | 1.27; 1.27 | 0.68 |
| `service/peak` on two racks: upload slowdown; streams' p99 | 1.62; 27.1 ms | 1.62; 26.9 ms | 1.01 |

## Slow transit sites

No estimate exists for a route that is not in use, so these stay trials. Their one-seed tests flipped between two outcomes with every unrelated change, which exposed these faults.

| Fault | Change | Before | After |
|---|---|---|---|
| A route of 360 ms needs three periods to show its rate, and a failed trial is repeated only at three times the pieces | A trial outlasts three periods if the relay has several racks | Two slow sites: 1.4 to 4.1 by chance | 1.70 |
| A site without any local import counted as having no spare rate, so most sites of a healthy tree ran trials | It needs a transfer that has waited, and a gain of over 16 pieces. A failed trial no longer starts others behind it. | `target/sites/101`: 1.18 to 1.35 copies | 1.10 |
| The first of two slow sites imported its own copy | It imports towards the site that bypasses it | 1.82 copies | 1.02 |
| A slow hub took its remainder from one leaf | It divides the imports | 1.62 copies | 1.2 |
| A relay whose scheduler stalled looked slow | It claims spare capacity | Stalled agents: 1.45 copies | Under 1.1 |

A new scheduler had counted no imports, so racks that had just joined went before all others. When a site tripled, its earlier racks took 1.32 to 1.42 floors, and now take 1.11 to 1.13.

## Tests that changed

| Test | Change |
|---|---|
| `TestEachRuleGains/slow ports keep requests in flight` | Two requests per neighbor now give the same minimum, so `MinRequestCount=2` has no effect. Replaced by `mixed ports add neighbors`. |
| `TestEachRuleGains/site link windows` | Its slow link has 0.05 instead of 0.1 uplinks. At 0.1 the rule gains from -0.003 to 0.036 by seed, and the test needs 0.01. At 0.05 it gains 0.04 with each of three seeds. The limit is the same. |
| Trace `delta_base` | The rack without the base imports from the origin at once. |
| `TestHealthyServerAmongMixedDegradationsIsNearItsFloor` | Its two expected failures have the regular limit. |
| `TestLargeRackThatServersJoinMeetsTheTarget`, `TestBypassOfTwoSitesCrossesEachLinkOnce`, `TestSiteSplitsAndMergesDuringARollout` | Expected failures became regular tests. |

**The one-seed tests of large scenarios were chaotic.** During this work `target/small/407` ranged from 1.15 to 1.65, and the copies of `target/sites/101` from 1.05 to 1.35. I compared variants by those single runs, so the passes show less than they seem to. They now [decide on medians](simulator-tests.md).
