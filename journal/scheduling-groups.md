# Scheduling groups

Every figure is one run with one seed, on a machine with other load. Floors are simulated unless marked.

## Problem

One scheduler leased every piece of every rack of a site, and searched all racks for each lease. 500 racks at 25 Gbit take 1.5 million pieces a second. The simulator charged nothing for that.

## Charging CPU

A lease or an offer now costs 24 µs plus 0.9 µs per rack of its scheduler, a fit to 27, 63 and 129 µs measured with 3, 30 and 125 racks at 1 Gbit.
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

## What remains

- 1.2 floors where ports are no faster than uplinks. Try groups of 8 first, and a cheaper `HandleReport`, which is 30% of a scheduler's time.
- Runs of 10,000 servers, of 1 TB, and of more than one generated network. The simulator uses one goroutine, and needs five minutes for 1,000 servers at a scale of 64.
- The generator does not select the busiest relays for its faults.
- Every scheduler keeps an idle session and piece sets for every other group, and visits them in each pass. Probes and direct imports still scan the membership.
- A site whose entry group runs, but cannot reach other sites, depends on direct imports. That case, deltas and service traffic are untested in split sites, and so is a split during a rollout.
- The scheduler's types still say "site" for a group.
