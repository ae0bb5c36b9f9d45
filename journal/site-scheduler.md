# Assigning imports within a site

Figures are floors. *Simulated* means 4 × 3 × 8 servers at the `wide` rates unless stated. *Measured* means the lab at those rates with 4 servers per rack,
one run each, beside other labs.

## Problem

Every uplink must be full in one direction and nearly full in the other, with no configured rate. The baseline leased the oldest piece that a site mate held,
and took new pieces from other sites (*entries*) only when there was none. A gate was to stop a rack whose egress window was full.

It was unstable. One rack got ahead, took every entry, and had to send each piece twice. The lab showed it rarely on a mesh (1.68 in one run of nine on `long`),
and plainly on a chain (2.72). The simulator showed it in its first run (2.00, with 1.78 copies out of one rack).
The gate never closed: I had made the egress window larger than the two ingress windows that it fed, so it could not fill.

## What replaced the gate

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

## Tried and removed

| Idea | Result (simulated) |
|---|---|
| Stop asking other sites for offers while a core supplies enough | Within 0.01 everywhere |
| Prefer a scarce rack's offers at the importer | Its slow transfers filled the ingress window: 1.72 on 6 sites of one rack, against 1.14 |
| Take from a scarce rack only with spare egress | 0.01 worse |
| Repeat any piece that was exported a second ago | Helped nothing that the simpler test for a site that is behind does not |
| No exception for a site that is behind | One site got no offers for 8 s: 1.34 |
| Egress windows of 600 ms with unlimited repeats | 1.32 to 1.52 with the origin in a rack |

A star whose origin is at a leaf remains poor, at 1.5 to 1.75. Its hub must send 1.33 copies from each rack.

## Deep queues

With 400 ms queues the whole window waits in the link, control messages wait behind it, and the link idles between bursts: 1.21 to 1.23 (measured).
Pacing the grants, and larger or smaller windows, did not help (simulated). Holding leases in the importer while its connection queues gave 1.15 to 1.17,
and halved the median latency of a competing flow. But with the only copy in a rack it gave 1.17 to 1.19 against 1.15, where the limit is 1.20.
It is not shipped; commit `a119976` holds it. Switches of 1 Gbit links rarely buffer more than 50 ms.

## The core is not unlimited

The origin fed every rack of its site and every linked site. With 25 racks, its port limited the rollout to 2.87 (simulated). Beyond nine receivers
it now counts as a scarce rack: 1.20. The nine is an assumption, since latency does not show which end of a transfer is the limit.

## Timeouts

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

## What random faults found

Of the first 1,000 random schedules, 11 failed. Two were faults of the simulator. The others had a peer that claimed every piece and delivered none.
Its pieces counted as present when no other site advertised them, and a site whose only copy is in a scarce rack advertises nothing, so the site never asked.
A member that fails again as a last resort now counts as absent until the site has been idle for 2 s.

Of the next 10,000, 7 failed, for three reasons. A server that kept asking such a peer always had a request in flight when it reported, so it never
counted as starved. A stalling source escaped blame when its offer had expired. And time owed under a cap of 1% outlived the cap.
After those fixes, 12,000 of 12,000 passed.

An independent review found five faults that no schedule had, since the simulated peers lie only about pieces: among them, one report with a false
piece count blocked a site, and a result in flight could end the lease that had replaced it.

## Left open

A healthy server that is penalized by mistake stays so for 20 s, since deliveries inside a rack do not lift a penalty. If it is then its rack's only
complete copy, the rack imports again what it has: 0.15 copies in one run of `faults/senders-throttled` on `long`.
