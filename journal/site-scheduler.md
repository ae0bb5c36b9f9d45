# Assigning imports within a site

Three designs, oldest first: [windows on uplinks](#first-design), [windows on every port and link](#second-design), and [quotas and flows](#third-design).
Each part describes the code of its time.

## First design

Commit `3abcfed` holds it. Figures are floors. *Simulated* means 4 × 3 × 8 servers at the `wide` rates unless stated. *Measured* means the lab at those rates with 4 servers per rack,
one run each, beside other labs.

### Problem

Every uplink must be full in one direction and nearly full in the other, with no configured rate. The baseline leased the oldest piece that a site mate held,
and took new pieces from other sites (*entries*) only when there was none. A gate was to stop a rack whose egress window was full.

It was unstable. One rack got ahead, took every entry, and had to send each piece twice. The lab showed it rarely on a mesh (1.68 in one run of nine on `long`),
and plainly on a chain (2.72). The simulator showed it in its first run (2.00, with 1.78 copies out of one rack).
The gate never closed: I had made the egress window larger than the two ingress windows that it fed, so it could not fill.

### What replaced the gate

Latency cannot tell which end of a transfer is the bottleneck, so the rules count pieces instead. Each row removes one rule from the scheduler
as it stood during tuning (simulated, one seed; each cell is 1,526 pieces, then 7,630 pieces on 3 servers per rack).

| Without | Origin at the core | Origin in a rack | Chain | 2 sites of 8 racks |
|---|---|---|---|---|
| Nothing | 1.09, 1.07 | 1.17, 1.13 | 1.19, 1.16 | 1.12, 1.10 |
| A first share of entries for each rack | 1.09, 1.07 | 1.19, 1.15 | 1.22, 1.19 | 1.14, 1.10 |
| A busy rack sends a piece once | 1.09, 1.07 | 1.19, 1.14 | 1.22, 1.18 | 1.12, 1.10 |
| The same between sites | 1.09, 1.07 | 1.20, 1.13 | 1.19, 1.16 | 1.12, 1.10 |
| Ingress window held at the recent peak | 1.09, 1.07 | 1.18, 1.15 | 1.21, 1.18 | 1.14, 1.11 |
| Each source paired with one importer | 1.09, 1.07 | 1.17, 1.13 | 1.22, 1.25 | 1.13, 1.10 |
| Windows of 350 ms instead of 200 ms | 1.10, 1.08 | 1.21, 1.14 | 1.25, 1.27 | 1.16, 1.10 |

No single rule carries the gain, because choosing the source rack first, by load, and the piece second had already ended the collapse.
Counting a rack's own leases from a source as load changed nothing in simulation, but did in the lab, where TCP shares a link unevenly:
1.087 and 1.095 against 1.098 and 1.114 on a mesh, and 1.167 against 1.211 on a chain (measured, simultaneous runs).

### Tried and removed

| Idea | Result (simulated) |
|---|---|
| Stop asking other sites for offers while a core supplies enough | Within 0.01 everywhere |
| Prefer a scarce rack's offers at the importer | Its slow transfers filled the ingress window: 1.72 on 6 sites of one rack, against 1.14 |
| Take from a scarce rack only with spare egress | 0.01 worse |
| Repeat any piece that was exported a second ago | Helped nothing that the simpler test for a site that is behind does not |
| No exception for a site that is behind | One site got no offers for 8 s: 1.34 |
| Egress windows of 600 ms with unlimited repeats | 1.32 to 1.52 with the origin in a rack |

A star whose origin is at a leaf remains poor, at 1.5 to 1.75. Its hub must send 1.33 copies from each rack.

### Deep queues

With 400 ms queues the whole window waits in the link, control messages wait behind it, and the link idles between bursts: 1.21 to 1.23 (measured).
Pacing the grants, and larger or smaller windows, did not help (simulated). Holding leases in the importer while its connection queues gave 1.15 to 1.17,
and halved the median latency of a competing flow. But with the only copy in a rack it gave 1.17 to 1.19 against 1.15, where the limit is 1.20.
It is not shipped; commit `a119976` holds it. Switches of 1 Gbit links rarely buffer more than 50 ms.

### The core is not unlimited

The origin fed every rack of its site and every linked site. With 25 racks, its port limited the rollout to 2.87 (simulated). Beyond nine receivers
it now counts as a scarce rack: 1.20. The nine is an assumption, since latency does not show which end of a transfer is the limit.

### Timeouts

| Mistake | Symptom | Fix |
|---|---|---|
| A lease was late by age alone | With eight connections on an uplink, one often gets a tenth of it. Cancelled bytes raised copies to 1.077 (measured). | Discount the time spent behind pieces that the same connection delivered: 1.012 |
| The typical latency followed every sample | A throttled importer raised it faster than its leases aged, so they were never late | Limit each sample to 1.5 times the estimate |
| A late lease penalized both ends for 4 s | A stalling peer came back every few seconds: 1.24 | Blame the end with no later success, for 20 s, and let rack mates report it: 1.11 |
| The rate of a slow uplink was smoothed over 200 ms | Bursts passed for speed; a rack at a tenth of the rate kept taking entries: up to 1.32 for the others | Lengthen the smoothing with the latency, and bar slow racks from entries: 1.10 |
| Only slow ingress barred a rack | With egress at 15%, a rack collected pieces that it could not send: 2.72 | Also bar a slow sender with a backlog: 1.38 |
| Silence always blamed the source | Importers behind a slow uplink got healthy sources penalized: 1.137 for the other racks (measured, 2 × 3 × 30) | Blame a silent source only if it has served nobody since: 1.112 |
| Any two complaints caused a penalty | With every CPU busy copying a fix, dozens of servers were penalized in two seconds | Only for suppliers, and three per rack at a time. Copies did not fall in a saturated run (0.048 against 0.045), where heartbeats were late too. |
| Requests to rack mates ignored congestion | With a shared rack pool, everything timed out and pieces were imported twice: 5.76 (measured, `wide`) | Shrink the requests while they take over 120 ms: 4.35 (measured, 2 sites) |

### What random faults found

Of the first 1,000 random schedules, 11 failed. Two were faults of the simulator. The others had a peer that claimed every piece and delivered none.
Its pieces counted as present when no other site advertised them, and a site whose only copy is in a scarce rack advertises nothing, so the site never asked.
A member that fails again as a last resort now counts as absent until the site has been idle for 2 s.

Of the next 10,000, 7 failed, for three reasons. A server that kept asking such a peer always had a request in flight when it reported, so it never
counted as starved. A stalling source escaped blame when its offer had expired. And time owed under a cap of 1% outlived the cap.
After those fixes, 12,000 of 12,000 passed.

An independent review found five faults that no schedule had, since the simulated peers lie only about pieces: among them, one report with a false
piece count blocked a site, and a result in flight could end the lease that had replaced it.

### Left open

A healthy server that is penalized by mistake stays so for 20 s, since deliveries inside a rack do not lift a penalty. If it is then its rack's only
complete copy, the rack imports again what it has: 0.15 copies in one run of `faults/senders-throttled` on `long`.

## Second design

Figures are floors, or multiples of the network's bound where that is larger. *Simulated* means 4 × 3 racks at the `wide` rates. Commit `677a807` holds this design.

### Problem

The first design put windows on uplinks and site links only, and assumed that a core origin feeds nine receivers. With an origin port of one uplink it sent
every piece six times, and took 6.1 floors. Slow server ports took 3.2 to 4.0, and a sole holder with a slow port did not finish in 10 minutes (simulated).
Fixed timeouts cancelled healthy transfers on busy servers, and a mistaken penalty lasted 20 s.

Two findings of that design still hold. Latency cannot tell which end of a transfer is the bottleneck. And a rack that takes more than its share of the site's new pieces must send each twice:
the baseline was unstable in that way, and took 2.72 floors on a chain (measured).

### Options

| Option | Why not |
|---|---|
| One scheduler for the fleet | No offers are needed, but all control traffic crosses one uplink, and a cut site link splits its view. Not built. |
| One leader per rack | Importing a piece once per site then needs static stripes, which [lost](cross-rack-policy.md). Not built. |
| Estimate whether a source has spare capacity | A fast origin looks full whenever its receivers queue. Rarest-first needs no estimate: a first copy is lacked by everyone, so it always wins. |

### What each rule gains

`go test ./test/simulator -run TestEachRuleGains -v` prints these (simulated, one seed, mostly 4 servers per rack and 40 MB, so fixed costs weigh more than on `wide`).

| Rule | Scenario | With | Without |
|---|---|---|---|
| Rarest piece first | `origin-one-uplink` | 1.218 | 4.294 |
| Port and site link windows | `origin-two-uplinks` | 1.157 | 2.100 |
| Egress windows | `chain` | 1.245 | 1.395 |
| Ingress keeps its peak | `rate-change` | 1.134 | 1.170 |
| Queue follows the remaining time | `slow-ports` | 1.321 | 1.482 |
| Queue and timeouts follow stalls | `stalled-agents` | 1.527 | 1.664 |
| Scarce rack is not the site's copy | `sole-holder` | 1.387 | 1.883 |
| Racks share the new pieces | `slow-uplinks` | 1.231 | 1.267 |
| Offers are requested early | `wide` | 1.169 | 1.192 |
| Sources are paired with importers | `wide` | 1.079 | 1.092 |
| Congested racks add importers | `slow-ports` | 1.321 | 1.355 |
| Slow ports keep requests in flight | `slow-ports` | 1.321 | 1.466 |
| Overloaded sites are bypassed | `star-leaf` | 1.211 | 1.482 |
| Distant sites compete on latency | `star-leaf` | 1.176 | 1.216 |
| Duplicates wait | `stalled-agents`, copies | 1.053 | 1.146 |
| Late transfers are replaced | `senders-throttled` | 1.317 | 2.461 |
| The last transfers are replaced sooner | `senders-throttled` | 1.319 | 1.353 |
| Standbys take over | `scheduler-killed` | 1.136 | 1.669 |
| Large content yields | `urgent` | 0.052 | 0.102 |
| Plain receivers yield | `missing-base` | 0.370 | 0.430 |
| Last pieces are announced at once | `fix` | 0.034 | 0.068 |

These have no parameter, and were removed from a copy of the code. `TestScenariosMeetLimits` and the cases above cover them.

| Rule | Scenario | With | Without |
|---|---|---|---|
| Subscribers of a sole holder choose at random | `sole-holder` | 1.39 | 2.15 |
| Pieces that a sole seed exports return to its rack | `sole-holder` | 1.39 | 1.78 |
| An ingress window is at least the uplink's egress rate | `sole-holder` | 1.39 | 1.64 |
| A distant site shares the window of the first link | A star with two slow links | 1.13 | 1.25 |
| A rack that is behind takes no share of new pieces | `uplink-tenth`, the other racks | 1.092 | 1.124 |
| Offers of a core or scarce source go first | `uplink-tenth`; `wide` | 1.092; 1.075 | 1.116; 1.091 |
| A suspected source sends only what no other has | `senders-throttled` | 1.13 | 1.18 |
| Neighbors at fixed distances, instead of a de Bruijn graph whose collisions gave some servers 5 subscribers | `slow-ports`, 40 per rack | 1.22 | 1.29 |

The rules for liveness have traces instead: a stalled site asks every site, an idle rack imports an overdue piece again, and a rack waits for its members' reuse.
So has the wait of a leader without followers under a cap, which keeps two leaders from doubling it.

### Wrong guesses

| Guess | Result (simulated) | Now |
|---|---|---|
| A receiver whose source is slow has room in its window | The window fills with slow transfers and shrinks. When the origin's port fell to a tenth, its own site never turned elsewhere: 1.55. | Ingress forgets its peak four times more slowly than a source does, and an origin never counts as its site's copy: 1.13 |
| An idle rack shows that a neighboring site is overloaded | A rack that never had a fast source does not know that it is idle: 3.2 behind a hub of one rack | The hub counts what it sends and receives, and says so: 1.13 |
| Any rack with room may import an overdue piece again | A chain took 1.15 instead of 1.19, but with 1.3 copies into a site | Only an idle rack, with nothing new to import |
| An overloaded site should import overdue pieces again | With 25 sites of 10 racks, each site's duplicates overloaded the next: 1.52, and 9 copies into a site | Its linked sites bypass it, which is enough for a star |
| The overload flag may clear | The hub alternated: 1.57 | It lasts for the content: 1.12 |
| A lease is late by its rack's mean latency | Behind a slow site link every import was late, and was cancelled: 1.6 to 2.0 | By the slowest shared link of its path: under 1.3 |
| Heartbeat margins should grow with a member's stalls | Stalled importers held their windows: 1.70 against 1.57 | Suspicion stays fast, and only duplicates wait |
| A short queue ends sooner | 250 ms throughout: chain 1.21, origin in a rack 1.23 | Longer until the last seconds: 1.17, 1.20 |
| Only an active content has offers to decline | An offer of a finished manifest stayed in flight, and made the next manifest yield for 10 s (measured too) | Every content declines its offers |
| A throttled server delays only itself | Its adopted leases filled and collapsed its rack's window: 1.47 | Transfers of a suspect leave the windows: 1.13 |

### Removed

Commit `eca6908` holds both.

| Rule | With | Without |
|---|---|---|
| A scheduler behind a slow uplink hands over. In severe cases a standby's timeout does that anyway. | 1.16 | 1.14 |
| Offered pieces are chosen at random, so that two exporters differ | Chain 1.198, `wide` 1.075 | 1.182, 1.081 |

### Costs

- A fast core origin first sends distinct pieces, up to 2,048 ahead. Servers write less sequentially, and the racks of its site relay instead of all fetching from it.
- A star with the origin at a leaf reaches 1.18 only with about 2 copies into the hub. Its racks would otherwise each send 1.33 copies.
- A rack without the delta base yields, and finishes at 0.8 to 0.9 instead of 0.75, so that the others finish at 0.35 instead of 0.39.
- The code did not shrink much: 4,300 lines against 4,400, of which 350 were the trees. It gained streaming, deltas and channels.

### Random networks

`sweep --count 200 --first-seed 5001` gave a median of 1.070, a 95th percentile of 1.100 and a maximum of 1.206 bounds. Tuning used seeds below 1,000.
One slow uplink bounds most of them, so they found little. The faults above came from the same networks with their rates moved closer together.
6,000 further random fault schedules passed.

### Kept from the first design

- With queues of 400 ms, holding leases in the importer gave 1.15 to 1.17 instead of 1.21 to 1.23 (measured), but slowed a sole holder. Commit `a119976` holds it.
- Random faults found peers that claim every piece and deliver none, and time owed under a cap that had been lifted. Their seeds are regression tests.

## Third design

Figures are simulated unless marked. *Small* is the `wide` rates with 100 MB and 4 servers per rack, *4 GB* is 1 Gbit with 3 servers per rack, and *real* is 60 GB at 1 Gbit. Headers cost 1.047.

### Problem

The second design had 33 rules and 56 parameters, and three kinds of fault.

- Its bypass of overloaded sites broke the promise of one copy per site: 1.96 copies into the hub of a star, and 2.42 on an uneven chain.
- An importer's cost was its queue divided by its own measured rate, and the paired one counted a quarter. More work raised its rate, so it took everything. Where one pair of hosts carries 400 Mbit, a rack took up to 2.6 floors (measured).
- A core origin sorted first whatever its rate, and its window never filled, since its receivers' windows had shrunk to its rate.

Connections now also have [receive windows](receive-windows.md), under which a link divides its rate by queue budgets.

### The data pendulum

With windows that follow the round trip, the second design went from 1.06 to 1.21 on a mesh, and from 1.14 to 1.26 on a chain (4 GB). A rack whose egress queues delays its own acknowledgements,
so its ingress fell to 55%. Export quotas brought that to 1.05 and 1.11. A doubled budget for sources in racks helped long chains. The windows then changed to one-way delay, which removed the cause, and the doubling with it.

### Export quotas

An egress window followed the egress's own rate. A rack that had been given little looked slow and got less, and one that had been given much looked fast.
The quota uses the faster direction of the uplink, so equal racks have equal quotas, and the least loaded one sends. The old window remains, 1.6 times as large, for an egress that really is slow.

| Quota, in ingress windows | Chain, 4 GB | Uneven chain, 4 GB | `random/16`, a mesh of 37 racks |
|---|---|---|---|
| 1.1 | 1.060 | 1.63 | 1.27 |
| 0.9 | 1.088 | 1.23 | 1.16 |
| 0.8 | 1.142 | 1.12 | 1.10 |
| **1, but 0.8 from an origin, or to a site with other sources** | 1.065 | 1.11 | 1.13 |

A window that follows its rate keeps whatever share of a busy source it has. The scheduler's priorities act only if the source's quota fills before its receivers' windows do, which wants a small quota.
A rack that must send as much as it receives wants a full one. The same effect kept a rack that had fallen behind from catching up, so its window is now 1.4 times as large: 1.24 to 1.14 on `random/108`.

Before I saw that, I tried these on the uneven chain, where the origin's second rack starved while the next site sent pieces back to it.

| Guess | Result |
|---|---|
| The origin's pieces should go to whoever is furthest behind | Still 1.59, and the origin in a rack went from 1.09 to 1.35 (small) |
| The origin should count half its load, or its offers be marked | Gained 0.1 on a small mesh under round-trip windows, lost 0.3 on this chain, and gained nothing under one-way windows |
| A site with the origin should be served last, or only with spare quota | 1.70; 1.84 |
| A rack with idle egress should get the origin's pieces first | 1.53 |
| The quota should grow with the source's lead over the receiver | 1.73 |
| A whole site that is behind should have larger windows | No gain beyond the rule for racks |

### Flows

The rule is: while pieces wait and the uplink's queue is empty, add flows. It is not enough alone. A tunnel or a busy host queues just as the uplink does, and a flow limited by its window always reports budget ÷ rate as its delay.
So a rack also uses one flow per 32 KiB of budget, which grows by itself as long as each flow adds 130 Mbit.

| One rack of 12 servers, from one origin | Before | After |
|---|---|---|
| A policer gives each pair a fifth of 200 Mbit | 1.77 | 1.08 |
| Each pair queues at a fifth of 1 Gbit | 1.76 | 1.07 |
| Three sites start late, with the origin at half an uplink | 1.51 | 1.10 |

Importers were first chosen by consistent hashing with bounded loads, and sources by the fewest uploads. A rack on `long` then used 61 pairs of hosts.
Preferring a running flow, and then an open connection, at both ends gives about 40, of which 9 run at a time.

### The budget beside a greedy flow

A budget of 2 ms of the measured rate cannot grow against a standing queue: a site behind a rack's own queue stayed at 11% of its uplink. So the budget doubles while the rate follows.

| Guess | Result | Now |
|---|---|---|
| One search at the start is enough | Noise ended it early, and the budget stayed at 6 KB: 8 floors (measured) | It repeats while a queue stands, at most 30 s apart |
| Doubling the budget doubles the queue | Not while each flow's minimum of two segments is larger | A least budget of 48 KiB |
| A slow uplink needs no least budget, which is 19 ms of queue at 20 Mbit | Windows of two segments: a mesh at 20 Mbit took 1.23 instead of 1.12 (measured) | 48 KiB: 1.125. It has no effect from 200 Mbit up. |
| A probe succeeds if the rate rises by a fifth | Noise passed for success, and racks on one source outbid each other: 1.18 on an uneven hub, over six seeds | By 35%: 1.16 |
| A lease gets the budget divided by the running transfers | A rack with few transfers outweighs the quota: sole holder 1.58 against 1.45 | Divided by the window |
| A new scheduler should inherit the window sizes too | 1.159 against 1.140, with three failovers at 60 ms | Only the capacity |

### One copy into each site

Removing the bypass was not enough. These had the same effect:

| Cause | Copies into a site | Now |
|---|---|---|
| A hub whose only rack has the origin advertised nothing, so it counted as unable to relay | 2.4 | It says that it has a seed: 1.00 |
| With an origin at 2 Mbit, pieces came more than 3 s apart, so every site asked every other | 3.0 | A nearest site's piece ends the stall, and the timeout is then ten times as long: 1.02 at 4 Mbit |
| A site that was far ahead got no offers from a busy hub, and counted as stalled | 1.23 | A receiver without any transfer goes first |
| On a ring with a cut link, the site behind the cut counted as nearest | 1.18 to 1.34 | Not if relays reach it: 1.01 |
| Elections among stalled agents on a chain | 1.39 | A site without a session counts as a relay for 2.5 s: 1.06 |
| Racks of an overloaded hub looked idle, and imported overdue pieces again | 1.19 | Only past a rack that sends under a tenth of the waiter's rate |

Capping that last kind at 3% of the pieces was wrong: racks whose site's only copy was behind an uplink at 2% then took over 50 floors. It is the scenario `faults/holder-throttled`.

A star with the origin at a leaf now takes 1.40 instead of 1.23 (4 GB). Its single-copy bound is 1.33.

### Rules removed

Means of three seeds, small. Commit `677a807` holds them all.

| Rule | Scenario | With | Without |
|---|---|---|---|
| An importer that lags its rack is avoided | `sole-holder`; `stalled-agents` | 1.41; 1.32 | 1.33; 1.29 |
| Each importer's port has a window | The same | 1.41; 1.32 | 1.40; 1.29 |
| A congested node announces three times as often | `sole-holder`; `slow-ports` | 1.41; 1.24 | 1.36; 1.23 |
| A neighbor's pipeline is 1 MiB, instead of following latency | The same | 1.41; 1.24 | 1.37; 1.22 |
| A suspected source sends only what no other has | `senders-throttled`, eight seeds | 1.130 | 1.133 |
| Ingress forgets its peak more slowly (two seeds) | `rate-change` | 1.088 | 1.093 |
| Rarity counts remote holders first for an offer (two seeds) | `chain` | 1.152 | 1.149 |

The overload flag, the distance bias, the origin's precedence, preferred offers, the pairing bias, both importer counts, the congested and idle modes, the sources' port windows and the separate share for racks without a base
went with the mechanisms above. Three deletions were wrong, and more seeds or later changes brought them back:

| Rule | Scenario | With | Without |
|---|---|---|---|
| A rack that is behind takes no share of new pieces | `uplink-tenth`, three seeds | 1.073 | 1.109 |
| A scheduler that stalls keeps more requested | `stalled-agents` at 30%, six seeds | 1.46 | 1.61 |
| The last transfers are late sooner | `senders-throttled`, eight seeds | 1.118 | 1.128 |

With stalled agents, single seeds differ by 0.2, so no single run decides anything.

### What each remaining rule gains

Real size, means of three seeds, in multiples of the bound, on up to nine racks of 2 to 12 servers. `TestEachRuleGains` has a small case for most rules.

| Rule | Disabled by | Scenario | With | Without |
|---|---|---|---|---|
| Rarest piece first | `LookaheadWordCount=0` | `origin-one-uplink` | 1.084 | 2.558 |
| An empty queue adds flows | `MaxFlowCount=3` | A policer at a tenth per pair | 1.050 | 3.491 |
| Slow ports add flows | `MaxFlowCount=3` | `slow-ports` | 1.156 | 1.548 |
| A large budget adds flows | `FlowBudgetBytes=1e9` | Pairs that queue at a fifth | 1.048 | 1.695 |
| Slow ports keep requests in flight | `MinRequestCount=2` | `slow-ports` | 1.156 | 1.193 |
| A sole holder is not its site's copy | `MinUnreplicatedPieceCount=1000000` | `sole-holder` | 1.199 | 1.618 |
| Timeouts follow stalls | `DelayFactor=0` | `stalled-agents` | 1.177 | 1.242 |
| A scheduler that stalls keeps more requested | `StallQueueShare=0` | `stalled-agents` | 1.177 | 1.282 |
| Duplicates wait | `DuplicateDelayShare=0` | `stalled-agents` | 1.177 | 1.269 |
| Standbys take over | `StandbyCount=0` | `scheduler-killed` | 1.048 | 1.067 |
| Late transfers are replaced | `LateFactor=1000` | `senders-throttled` | 1.052 | 1.073 |
| A large content yields | `UrgentRatio=1e9` | `urgent` | 0.014 | 0.016 |

These gain nothing in their real-size case, or lose. They stay for uneven networks, and for rollouts of 40 s, which is how long a close delta of 60 GB takes.

| Rule | Real size, with and without | Where it gains, with and without |
|---|---|---|
| Racks share the new pieces | Slow origin: 1.084, 1.049 | Small uneven chain: 1.16, 2.05 |
| A fifth of the quota is reserved | Slow origin: 1.084, 1.052 | Small origin in a rack: 1.10, 1.19 |
| Offers are requested early | Chain: 1.053, 1.048 | Small chain: 1.10, 1.18 |
| The queue follows the remaining time | Chain: 1.053, 1.053 | Small `slow-ports`: 1.24, 1.37 |
| A rack that is behind has a larger window | Chain: 1.053, 1.053 | A hub of uneven racks: 1.12, 1.22 |

One of these runs found a fault: two slow racks each counted the other as blocked, and neither imported.

### Results

At real size, a chain takes 1.054, the origin in a rack 1.059 and a slow origin 1.049 (three seeds), and 100 racks 1.049 (one seed).

Measured with 4 servers per rack, three runs alternating with `677a807`, and four labs at a time on 32 cores.

| Scenario | Floors before | After | Copies into a site before | After |
|---|---|---|---|---|
| `chain`, 50 MB | 1.15 to 1.21 | 1.21 to 1.25 | 1.03 to 1.34 | 1.02 |
| `origin-one-uplink`, 50 MB | 1.25 to 1.29 | 1.24 to 1.28 | 1.03 | 1.03 |
| `scheduler-killed`, 50 MB | 1.13 to 1.15 | 1.16 to 1.18 | 1.04 | 1.04 |
| `slow-uplinks`, 12 MB | 1.29 to 1.30 | 1.28 to 1.30 | 1.13 to 1.15 | 1.15 to 1.16 |

The ring misses its limit of 1.10 copies, probably through control traffic in transit. Without the least budget and with ten labs at a time, most scenarios were 0.1 to 0.2 floors slower than before,
`site-link-cut`, `stalled-agents` and `senders-throttled` among them, and the slow origin took up to 1.96. Those three were not timed again.
