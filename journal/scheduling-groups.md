# Scheduling groups

Every figure is one run with one seed unless it lists several, on a machine with other load. Floors are simulated unless marked.
The first sections describe the first design, and [Striped trees](#striped-trees) the current one.

## Problem

One scheduler leased every piece of every rack of a site, and searched all racks for each lease. 500 racks at 25 Gbit take 1.5 million pieces a second. The simulator charged nothing for that.

## Charging CPU

A lease or an offer first cost 24 µs plus 0.9 µs per rack of its scheduler, a fit to 27, 63 and 129 µs measured with 3, 30 and 125 racks at 1 Gbit.
A message and a fetch cost an assumed 5 µs. The backlog delays the node's messages, but the node does not see it as a stall.

At 25 Gbit the charge is about twice the profiled time of `HandleEvent`: 12.9 against 6.2 s with groups, and 21.8 against 12.4 s without (`BenchmarkChargedCPU`).
The profile omits protobuf coding and background garbage collection. So the floors of an overloaded scheduler below may be up to twice too high.

## Candidates

- **Ranges**: one search for a source leases up to 16 equally rare pieces. Commit `1354413d` holds it.
  It is the small form of that idea: messages and accounting stay per piece. Ranges in the protocol were not built.
- **Groups**: at most 12 racks per scheduler, linked by offers ([the rules](../docs/formats/swarm-protocol.md#groups)).

| 9 GB to 40 racks at 25 Gbit, unscaled | Profiled CPU of all schedulers | Schedulers that share it |
|---|---|---|
| Neither | 11.5 s | 1 |
| Ranges | 9.6 s | 1 |
| **Groups** | 4.0 s | At least 4 |
| Both | 3.3 s | At least 4 |

Ranges save a sixth and leave the growth, so they were removed. The charge per lease is the same for both candidates, so only the profile compares them.

## Results

60 GB to one site with 2 servers per rack and 25 Gbit uplinks. `--piece-scale` is 32, and 64 for 500 racks. Cores are those charged to the busiest node. With groups, at most 1.005 copies entered a rack.

| Racks | Ports and origin | One scheduler | Groups of 12 | Groups of 8 |
|---|---|---|---|---|
| 16 | 250 Gbit | 1.75 | | |
| 64 | 250 Gbit | 13.6 | 1.086, 0.94 cores | 1.065, 0.80 cores |
| 500 | 250 Gbit | Not run | 1.308, 0.96 cores | 1.168, 0.74 cores |
| 6 | 25 Gbit | 1.172 | | |
| 64 | 25 Gbit | Not run | 1.265, 0.84 cores | 1.257, 0.57 cores |
| 500 | 25 Gbit | Not run | **1.467**, 0.89 cores | Not run |

An event loop cannot exceed one core, so 0.9 means that it is saturated. Groups of 8 are better, but would also split sites that the other tests cover, and those have not been run with 8.

With 2 servers per rack and a scale of 64, the origin's site of `target/2` took 1.445 floors, and 1.563 with the faults of `target/3`.
The slowest site took 1.06 bounds in both, with at most 1.10 copies into a site. The sites in between and the late servers were not timed against their own paths.

With 40 racks of 2 real agents at 10 Mbit, `many-racks` took 1.233 floors (measured), and the simulator gave 1.116. That gap is unexplained. For all 250 racks of 4 it gives 1.167.

## What did not help

With 64 racks and 25 Gbit ports, against 1.265: queue times of 120 to 200 ms and an offer lead of 120 ms gave 1.293, and `SharedQuotaShare=1` gave 1.263.
Slow server ports alone give 1.198, and a slow origin alone 1.130.

## Striped trees

A model traced each rack's **lag**: the elapsed time, less the time that its pieces need on the wire. With 60 GB at 25 Gbit, 1.2 floors allow 2.9 s.
Origin, ports and uplinks have the same rate here, so every server must upload as much as it receives, and lost time is never regained. *Scale* is `--piece-scale`.

The guess was depth times queue time. It was wrong: queue times of 60 ms gave 1.26 against 1.18 (64 racks, scale 8), and with nearly free CPU, 32 racks still took 1.30 unscaled.
All racks ran at 0.85 of their rate, because the origin's group sent each piece to every group that asked: 2.1 copies, from racks that had one to spare.

| Option | Result |
|---|---|
| One chain of racks | Not built: 500 hops of about 5 ms use the whole margin, and far more on slow links |
| A group's own racks go first | Not built: their full windows hold the whole quota, whichever end is the limit |
| **One tree among the groups for each of 8 stripes** | Each group exports one copy, at most five hops deep for 200 groups |
| The exporter repairs a tree, with pieces that it has had for 1 to 2 s | Unstable. Once a site lagged, every piece was overdue, and the origin's group exported up to 1.8 copies. Commit `033c343c` holds it. |
| **The importer repairs a stripe that lags its others** | Kept. A limit in windows shrank near the end, and overloaded the origin's group again: 1.173 against 1.156 with a limit of 1 s. |

| Further change | Case | Without | With |
|---|---|---|---|
| Imports from other groups get four shares of the queue budget | 64 racks, scale 8, three seeds | 1.149, 1.142, 1.141 | 1.130, 1.136, 1.121 |
| The least loaded port imports a new piece | 64 racks, scale 8: lag at 6 s | 1.21 s | 1.10 s |
| Groups of 8 (not kept: they would split more sites) | 64 racks, scale 8, three seeds | 1.130, 1.136, 1.121 | 1.123, 1.122, 1.122 |
| Racks that have exported more go last, and four groups supply another site | Four sites: copies out of a rack behind a slow link | 1.93 | 1.07 |
| A rack prefers offers from its open connections | Two sites of 20 racks at 150 ms: time to 0.85 of the link's rate | 8 s | 6 s |
| A fast origin supplies other groups | 64 racks at 60 Mbit, a tenth of them at 0.3 | 1.097 | 1.088 |
| Leases take an in-rack origin's last pieces, since its rack peers take the first | 10 racks, unscaled | 1.50 (an earlier commit) | 1.15 |
| The entry group needs the delta base | A delta of 0.3: copies into the site | 1.00 | 0.30 |
| The entry role moves after 5 s without an import from another site | The entry group cannot reach other sites | 1.99 (moved after any stall) | 1.12 |

An origin that supplied other groups without a check starved its own: 1.34. Its racks then looked slow, which made it look fast.

### Faults and late servers

The faults are 2% of the servers, three racks and three schedulers killed, paused or slowed to 0.05, and 10% of the servers starting at 0.45 floors. Scale 8 unless stated.

| Cause | Change | Before | After |
|---|---|---|---|
| A killed source failed an import, and its importer never got another. Its one rack peer then needed two ports' rate. | Later successes end the backoff, and a failed port gets trials | 1.76 to 1.86 | 1.19 to 1.23, with the next row and the importer's repair |
| A slow server kept importing, never quite late | It is suspected if it gains under a quarter of its rack's imports | | |
| Late servers fetched the oldest pieces, and uploaded little | They fetch the newest | 1.29 | 1.16 |
| A late rack's window and budget stayed at 0.03 of the rate | It starts with those of the median rack | Late: 1.51 | 1.19 |
| A late rack took old pieces from the origin | The search continues beyond the lookahead | 1.48 | 1.15 |
| Two late racks went before the only relay of the origin's group | Progress counts from a rack's own start | 1.33 (scale 16) | 1.14 |
| The subscribers of a dead server all moved to the next one | Each takes the dead one's own neighbor | 1.29, 1.50 | 1.24, 1.49 |
| The requests of a server with a busy port wait behind its uploads | Lagging servers request up to half more, and leading ones half fewer | 1.169 (unscaled) | 1.097 |

These failed: doubling the requests of lagging servers alone (1.29 to 1.30, since all queues grow), giving a sole neighbor every request (1.165 to 1.235),
weighting neighbors by latency (1.169 to 1.176), and a faster start of a site link's window (no gain).

### CPU time

A result searched and shifted a slice of up to 12,000 transfers. An index, and one choice of source for up to 8 pieces, took the scheduler from 16.7 to 9.2 µs per piece and rack.
That is the profiled time of `Advance`, `HandleReport` and `HandleSiteUpdate`, for 60 GB to 32 racks, unscaled, with caches that the simulator keeps cold.
The charge is now 6 µs plus 0.3 µs per rack for each lease or offer, which comes to about 9.6 µs there. The split between the two terms is assumed.
With 1 TB to 11 racks the profile shows 15 µs, since each pass scans longer sets: 0.12 cores, where 0.08 are charged. The profile omits protobuf coding.

### Results of the trees

Commit `5c8758e6`, or shortly after it, with seeds that no tuning used. Late servers are timed from their own start.

| Racks | Servers per rack | Scale | Faults | Floors | Late servers | Copies into, out of a rack | Cores |
|---|---|---|---|---|---|---|---|
| 32 | 2 | 1 | No | 1.076 | | 1.00, 1.01 | 0.33 |
| 11, with 1 TB | 1 | 1 | No | 1.048 | | 1.00, 0.91 | 0.08 |
| 64 | 2 | 8 | No | 1.130, 1.136, 1.121 | | 1.00, 1.01 | 0.27 |
| 500 | 2 | 8 | No | 1.152 | | 1.00, 1.03 | 0.34 |
| 500 | 2 | 8 | Yes | 1.174 | 1.151 | 1.11, 1.08 | 0.34 |
| 50 | 2 to 40 | 4 | Yes | 1.180, 1.160, 1.178 | **1.239**, **1.200**, 1.136 | 1.01, **1.37**, 1.01; up to 1.05 | 0.37 |
| The same three | 2 to 40 | 8 | Yes | **1.252, 1.226, 1.231** | **1.331, 1.217**, 1.198 | 1.01, **1.36**, 1.01; up to 1.04 | 0.34 |

Part of the gain over the first results is the smaller scale. Unscaled and with cheap CPU, the first design took 1.30 for 32 racks.
The runs with faults used a test driver that is not in the repository; `target/SEED` has similar faults. This is the scenario of the fourth row:

```sh
bin/rackswarm-lab simulate many-racks --uplink-rate 25Gbit --size 60GB --servers-per-rack 2 --piece-scale 8 --seed 101 \
  --set topology.racks_per_site=500 --set 'topology.relative_rates={origin-1=1,"s*-r*-*"=1}'
```

## What remains

- Late servers in racks of 2 to 40 with faults, above. 500 such racks have not been run at a scale of 4.
- If a rack's only holder is paused or slow when a server joins, the rack imports those pieces again: up to 1.7 copies. Waiting would cost more time.
- A scheduler on a slow host keeps its role.
- The start of a site link of 150 ms takes up to 10 s, so split sites behind 8.75 Gbit took 1.21 to 1.23 bounds (scale 8).
- Every scheduler keeps a session for every other group, and visits them in each pass: about a sixth of its time with 500 racks at scale 8.
- The simulator enlarges queue budgets tenfold, but not the requests inside a rack. Real ports therefore favor rack peers more, and none of this is measured at 25 Gbit.
