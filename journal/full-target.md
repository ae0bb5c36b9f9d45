# Links between sites in the full target

The code that this entry describes was [taken out](reverted-speed-work.md).

**Problem.** `target/101` took up to 1.97 path bounds outside the origin's site, 1.83 copies crossed one link, and no run of 1 TB had finished.
A model traced each site's progress, each link's use and each window every second or two. All figures are simulated single runs. *Scale* is `--piece-scale`.
[The manual](../docs/simulator.md#results) has the final results.

## The start of a long link

A link of 10 Gbit/s allows 7.3 s of loss in 60 GB. Two large sites have thousands of pairs of servers, so almost every transfer paid for a handshake and a slow start.
The exporter's uplinks also have a standing queue, beside which a receive window grows only by its small budget per round trip.

The table gives the seconds that a link of 150 ms lost in its first 14, from a site of 30 racks, at scale 32.

| Rules | To 2 racks | To 13 racks |
|---|---|---|
| None of these | 7.0 | 4.8 |
| All | 3.2 | 3.0 |
| Without a larger queue budget while the link's queue is short | 3.8 | 3.7 |
| Without a cost on offers from a rack that has completed few | 3.4 | 3.6 |
| Without keeping a pair of servers on its connection | 3.8 | 3.6 |
| Without four exporting groups from the start | 3.0 | 2.7 |

The last rule gains nothing here. It stays because it is simpler, and spreads the load while the origin's site still downloads.
Unscaled, two sites of two racks lose 3.1 s before and 3.2 s after: **much of the gain applies only to large pieces or many servers.**

At first any link with a base latency of 20 ms counted as long. That included slow short links, and broke three tests at low rates. The rules now need 320 Mbit/s too, which costs 0.3 s above.

## Other causes

| Cause | Change | Before | After |
|---|---|---|---|
| [Direct imports starved the leases](bugs/direct-imports-starved-leases.md) | They last only if they complete pieces | 2.0 GB in a minute | 4.9 |
| [A group missed the seed](bugs/group-missed-the-seed.md) for 5 s | It is advertised at once | 37% after 16 s | 55% |
| Slow receivers filled a rack's quota | A window for each rack and remote site may exceed it, while the uplink has spare rate | Hub: 5.1 GB in 8 s | 7.7, with the rules above. The limits on ports, added at the same time, pass its test too |
| Sites yielded the seed to a rack that had become slow | They use a seed that has spare rate | 2.18 bounds | 1.27 |
| Of two slow transit sites, the first ignored a bypass by a site that is not its neighbor | It imports from the first hop toward that site | 2.08 copies | 1.03 |
| Each rack of a slow relay imports other pieces, so the relay seemed twice as fast, and its bypass ended | It lasts while the relay is far behind and its racks wait | 1.62 bounds | 1.28 |
| Three round trips across three links exceed the timeout for a silent source | Such a fetch gets 2 s | 1.72 bounds | 1.30 |
| A new scheduler served late racks first, and starved the one old rack of its group | It takes racks with under half of the lead for late ones | 1.45 floors | 1.20 |

Four smaller rules end needless trials, and were not measured alone: none while a site's rate still doubles, none through a fast neighbor with spare capacity, half-empty windows count as spare capacity,
and a relay keeps its own suppliers until the bypassing site leads by 2 s. Before the last, a hub behind 9 Gbit/s imported only from a leaf behind 1.9.

**Wrong guesses.** Accepting every offer on an open connection kept two slow racks from exchanging any piece, and brought 1.17 copies; it now stops at one window of unshared pieces.
Taking the highest count that a relay has advertised hid that it had become slow, and delayed its bypass: 1.51 bounds against 1.35.

## The simulator

The profile of a full run is flat, and mostly waits for memory: 32% in schedulers, 23% in other node code, and the rest in packets and timers.
Passes now skip idle groups (7.8% of a run before) and racks without a useful piece, and shards run side by side from 100 timers per interval. No gain was timed alone, since the machine's load varied fivefold.
Two full runs at scale 32 took 38 and 56 CPU minutes; another seed had taken 40 at scale 64. 1 TB at scale 16 was unfinished after 95. **Scales of 4 to 8, at which the origin's site could be judged, still need hours.**

Eight requests for scaled pieces took longer than `CongestedLatency`, which disabled the rule that helps a lagging server. One server beside each dead one then ran at 0.78 of its rate.
The simulator now scales that threshold by the requested bytes. With two dead servers in racks of 20 and 28, 200 GB in pieces of 4 MiB take 1.074 bounds unscaled. At scale 16 they took 1.268, and take 1.127.
So the scale still overstates times. Sixteen requests instead of eight changed nothing there (1.125).

## Limits that no system can meet

The judge is unchanged, and counts these as misses.

- **A rack loses its only holder, and a server joins it.** The share *f* that the holder had must enter again, which makes 1 + *f* copies. The worst racks of `target/2003` (1.38, a killed holder), `target/2005` and `target/1TB/2001` (1.20 and 1.41, paused ones) have two servers and this history. The runs did not record the second worst.
- **The widest path crosses a site without working servers, and the static route is another.** In `target/small/5` only a link of 1.3 Gbit/s is usable for a minute, and the bound assumes 3.3.

## What remains

- The origin's site has no spare rate, so it never regains a loss. In a rack of two, the leading server gets all exports, and its peer falls further behind.
- In `target/2003`, six sites hang on a hub with three servers at a quarter of their rate. Ten sites behind it take up to 1.52 bounds, although they could supply each other.
- One site of `target/2005` (1.36), and the 1.60 of `target/sites/2007`, were not traced. At scale 8, the latter is no effect of the scale.
- A rack sent up to 5.8 copies, against 2.0 in the earlier full runs of other seeds. Keeping transfers on open connections may concentrate exports; that was not checked.
- Several sites that bypass one hub import some pieces twice: 1.36 copies in `target/small/1019` at scale 16.
- After an outage a link starts as slowly as at first, and 1 to 2 s later.

## The results of `c0ddc4a6`

Simulated single runs, with faults.

| Scenario | Scale | Path bounds: origin's site | Other sites | Late servers | Copies: site link | Into a rack | Out of a rack | Cores |
|---|---|---|---|---|---|---|---|---|
| `target/1` | 64 | **1.53** | **1.23** | **1.32** | 1.07 | **1.17** | 1.96 | 0.35 |
| `target/101` | 64 | **1.56** | **1.97** | **1.92** | **1.83** | **1.16** | 1.38 | 0.38 |
| `target/1TB/101`, unfinished | 64 | **1.96** | | **1.32** | | | | |
| `target/sites/101` | 16 | **1.24** | 1.19 | **1.32** | 1.04 | 1.07 | 1.57 | 0.36 |
| `target/sites/203` | 16 | 1.14 | 1.17 | 1.11 | 1.06 | 1.03 | 3.04 | 0.07 |
| `target/small/101` | 8 | 1.13 | 1.07 | 1.01 | 1.01 | 1.00 | 1.97 | 0.11 |
| `target/small/203` | 8 | 1.18 | 1.14 | 1.10 | 1.02 | 1.13 | 1.56 | 0.31 |
| `target/small/305` | 8 | 1.17 | **1.46** | 1.17 | 1.00 | **1.53** | 1.61 | 0.34 |
| `target/small/407` | 8 | **1.62** | 1.11 | 1.12 | 1.01 | **1.25** | 2.46 | 0.10 |
| `target/small/509` | 8 | 1.17 | 1.13 | 1.10 | 1.00 | 1.01 | 1.46 | 0.19 |
| `target/small/611` | 8 | 1.14 | 1.17 | 1.08 | 1.05 | 1.13 | 2.63 | 0.11 |
| `target/small/713` | 8 | **1.21** | **1.25** | 1.13 | 1.00 | 1.00 | 1.51 | 0.32 |
| `target/small/815` | 8 | **1.32** | **1.31** | 1.16 | 1.02 | 1.02 | 1.41 | 0.31 |
| `target/small/917` | 8 | 1.17 | 1.15 | 1.11 | 1.01 | 1.00 | 1.24 | 0.32 |
| `target/small/1019` | 8 | 1.18 | **1.30** | 1.10 | 1.01 | 1.00 | 1.96 | 0.33 |
| `target/small/1121` | 8 | 1.07 | 1.12 | **1.20** | 1.02 | 1.01 | 2.64 | 0.08 |
| `target/small/1223` | 8 | **1.24** | 1.20 | 1.10 | 1.01 | 1.02 | 1.93 | 0.32 |

Of the 24 other sites, 21 are within 1.2 in `target/1`, and 7 in `target/101`. That run had `--tune PassInterval=10ms`, and the one of 1 TB 25 ms. The latter was ended after 24 CPU minutes, with four sites complete.
