# Slow racks and slower neighbors in small sites

The latest changes in this entry were [taken out](reverted-speed-work.md).

**Problem.** Four generated targets took 1.3 to 3.4 path bounds. A model traced each with a dump of every window once a second. The product was at fault in each, so the bound is unchanged.
All figures are simulated. Each is one deterministic run, at a scale of 8 unless it names another.

| Cause | Change | Its gain |
|---|---|---|
| A site behind a slower link is always furthest behind. Its second copies filled the origin's quota, and the origin's own rack ran 1 of 107 transfers. | Such a site yields the seed (`seedyield.go`). | `sites/203` (16): the rack holds 1.00 after 22 s, against 0.83 with the other changes alone |
| The racks must then supply those sites, but offers that wait for a site link filled their quotas. | A rack with spare rate allows for that site's latency. | `small/15` (16): 1.20 to 1.08, in its first, broader form |
| A fast rack had exported more than the mean, so a slow one stayed the only supplier of the next site. | Outpaced racks are not in the mean, and always cost as much as idle ones (`outpaced.go`). | Four chains: 1.09 to 1.43 fell to 1.08 to 1.10, with the other changes |
| A slow rack imported one of the last pieces as a trial. | It gets no trial near another rack's end. | `faults/uplink-tenth`, two seeds: 1.11 to 1.09 |
| The leases of a transit site that had just become slow outlasted the trial of its bypass. | The trial cancels them, and a very slow relay gets two per rack. | `small/611`: 2.86 to 2.34 by cancelling alone, and 1.18 with both and the rows above |
| Healthy chains ran trials although their own uplinks were the limit. | No trial while most transfers between the site's racks wait. Process stalls end an unconfirmed one. | `topology/chain`, five seeds: up to 1.12 copies into a site fell to 1.005 |
| Of two slow sites in a row, the further one ended its bypass within a second. | The nearer one decides for both. | 8.1 and 2.8 bounds fell to 2.1 and 1.8. Copies on the first link rose from 1.02 to 1.82 and 1.50. |

## Results

Each figure is the worst server, late ones included.

| Seeds that were traced | `sites/203` | `small/305` | `407` | `611` |
|---|---|---|---|---|
| Before | 3.44 | 1.45 | 1.76 | 2.86 |
| After | 1.17 | 1.46 | 1.63 | 1.17 |

| New seeds of `small` | 713 | 815 | 917 | 1019 | 1121 | 1223 |
|---|---|---|---|---|---|---|
| Before | 1.23 | 1.34 | 1.17 | 1.31 | 1.21 | 1.39 |
| After | 1.25 | 1.32 | 1.17 | 1.30 | 1.20 | 1.24 |

So the changes remove the worst cases, and leave the typical miss. The new seeds were not traced.

**Cost.** A sole fast rack beside the origin now sends every copy for the next sites: 3.0 in `sites/203`. The hub of [that open bug](bugs/slow-sites-filled-hub-window.md) passes 5.1 GB instead of 5.5.

## What failed

None of these was committed.

| Attempt | Result |
|---|---|
| Allow for the latency of every offer | A slow rack's quota grew too, and it took all offers: 1.08 to 1.32 in `small/305` (16). The hub gained only 0.6 GB. |
| Every lagging site yields, however fast the origin is | A mesh with slow links took 1.205 instead of 1.191. |
| It yields only once a rack's window is half empty | 1.36 instead of 1.16 with one fast rack. |
| Detect outpaced racks by rate alone | An isolated entry group took 1.57 floors instead of 1.37. |
| Time a lease out by the newest completed one from its site | One stalled site of `small/305` recovered in 2 s instead of 15, and the other did not. Six direct tests showed no gain. |

## What remains

[Later work](slow-ports.md) traced the new seeds, and took up most of these.

- Leases from a rack that has just become slow fill the receiver's window. That stalls a site of `small/305` for 20 s, which took 1.10 bounds before these changes and now takes 1.46. With two racks it costs about 7 s.
- In `small/407` a late rack takes both the origin and the only other rack's egress.
- Late servers beside a slow holder can meet the limit on time or the one on copies, and not both: 1.53 copies in `small/305`.
- A link of 150 ms between two split sites carries 4.3 GB in its first 12 s, and 10.2 if only the importer is split, or neither.
- When 30 of a rack's 40 servers start 3 s late, the others take 1.30 bounds instead of 1.17.
- The case "stalled agents cause no transit" exceeds its limit for about one seed in eight, before and after. The gain of "site link windows" is within the spread of such changes.
