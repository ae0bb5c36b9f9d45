# Wide-area paths: few flows, and BBR on random loss

## Problem

`network/full-rate-wan` (1 Gbit, 1 MiB pieces, 40 ms, 0.1% loss, floor 20 s) took 1.78 floors (1.35 to 2.14) after [links](piece-links.md) had been built, and no less than before them. The origin's site took 1.08.

Figures are measured unless labelled. *Quiet* runs had 32 idle cores. *Busy* runs had 8 cores from which the hypervisor took 1 to 30%, and are single runs that show only large effects.
Runs of 18 servers at 1 Gbit used a build that traced every link and lease, and stored each piece once for all servers, to fit in memory. It hashed every piece on arrival and before sending, but the lab did not rehash the trees.

A trace (busy, 2.28 floors) showed the remote site at 400 Mbit/s on 89 links of 20 Mbit/s. Each held one or two leases, which took 1.2 s, against 25 ms between its own racks.
Ten sources and nine importers make 90 pairs, and the scheduler added flows because leases waited on an empty queue, which is also what a cold window looks like.

## The lab

Plain CUBIC carried 906 Mbit/s on 96 connections and 1,150 on 192 through the delay line, beside 1.7 Gbit/s inside the site, so it can carry the case. That took 3.5 to 4 cores for three racks, because nftables needed every batch into a rack split into packets.
The delay line now drops single segments out of a batch: 2.7 cores. Its writers are chosen by connection. On busy cores it adds spikes of 5 to 20 ms; giving it priority took one build from 1.53 to 1.25.

## Options

Busy, with 1.5 GB (floor 12 s, of which the start costs 0.17 floors):

| Change | Floors |
|---|---|
| BBR alone | 1.91 |
| Few flows alone: both ends fill one flow before they use the next | 1.97 |
| **Both** | 1.53; 1.25 with priority for the delay line |
| Both, without receive windows | 1.28, with priority |

Both together took 1.14, 1.16 and 1.18 at full size (quiet), on about 30 links.

**Leases over ranges were not built.** A lease is no round trip on the data path: a flow with 20 leases has 20 requests queued at its sender, which is what a range would give. The cost was in the number of flows.
Leases of single pieces keep rarest-first, cancellation and the accounting of caps as they are.

| Tried after that | Result | Kept |
|---|---|---|
| BBR on every connection whose handshake took 10 ms | A slow uplink's queue passes for distance: 8,016 drops in the case below, against 4,234 without BBR | No. It starts at the first loss without a queue: 1.14 to 1.17 (quiet, six runs). |
| Twice the window on a lossy path, since the bytes behind a hole fill it | One BBR connection at 150 ms and 1% stayed at 30 Mbit/s. 1.51 became 1.33 (busy). | Yes |
| Connections by half a loss for each window, under BBR | 1,400 connections, 3 to 6% loss, 1.35 against 1.31 | No |
| Four times the queue budget for every import from another site, and growth below the budget | 1.13 to 1.18 against 1.14 to 1.18 (quiet) | No |
| Four times the budget on lossy links only | 1.18 to 1.21 against 1.17 to 1.28 (quiet) | No |
| Two more round trips in the target latency, a lease window that waits for its first piece before it shrinks, and return to the same idle flow | Together with the window above, 150 ms took 1.24, 1.30, 1.35; the window alone 1.31, 1.33, 1.36 (quiet, not alternating). An uneven hub lost 0.02 (simulated). | No; within the noise |
| Slow start for the lease window of a site link | 0.2 GB more in the first 12 s (simulated) | No |

## Split sites

A link of 150 ms between two sites of 13 racks carried 5.4 and 7.5 GB in its first 12 s, and 10.1 to 10.3 between sites of two racks (simulated). The guess was the number of pairs.
Deleting the rule that preferred connected sources gave 7.3 to 9.2. The rest was the queue budget: transfers between groups have four times the weight, so the exports to the other site lost at every uplink. With the same weight: 10.2 to 10.7.

## Links that start under load

With 40 servers in a rack, most importers open their first link to a site while the uplinks are full, and took that queue for the base delay. They then added their own queue, tolerated jitter, and met drops that looked like random loss.

| `wide`, two sites, 10 Mbit, 20 MB (busy) | Drops |
|---|---|
| `c0ddc4a6` | 1,314 |
| BBR from the handshake | 8,016 |
| Losses beside a queue do not count | 3,438 to 4,633 |
| And each lease carries the least round trip that any importer has measured | 2,507 |

With 90 servers, 100 Mbit, 40 ms and 0.1% loss, the last change took the remote site's imports from 30 s to 23 s (floor 20 s). It is neutral with three servers in a rack.

## A distant publisher

A model reviewer's script with a delay line in Python (1.1 GB, 80 ms, 0.1%) had two costs beside 2 s of round trips and slow start.
The announcement waited 1.3 s for a delta plan against a release of 4 KiB, which is now skipped. And the link grew from 8 to 15 connections, which saturated that delay line; the count now derives from the rate, and not from the window.
It took 1.29 at best, 1.33 to 1.46 beside other fleets, and up to 2.9 while the hypervisor took the delay line's core. A real base still delays the announcement by a dozen round trips.

## Results, and what stands in the way

Quiet, three runs each, beside one or more other fleets. The first three rows are at `a9da65ce`, after further changes to the window law and the choice of sources, and the others shortly before `ffba3821`.

| Case | Before | After | Target |
|---|---|---|---|
| 1 Gbit, 40 ms, 0.1% | 1.78 | 1.17, 1.18, and **1.28** on a contended host | 1.2 |
| 200 Mbit, 40 ms, 1% | 1.17 | 1.14, 1.14, and **1.45** on a contended host | 1.3 |
| 200 Mbit, 150 ms, 1% | 1.43 | **1.31, 1.33, 1.36** | 1.3 |
| The same with CUBIC | 1.43 | **1.32 to 1.47** | 1.3 |
| 1 Gbit, 40 ms, 0.1% with CUBIC | 1.78 | **1.81 to 2.10** | 1.2 |
| `clients/publish-distant` with CUBIC | 2.2 | **1.37 to 1.53** | 1.3 |

- **CUBIC at 1 Gbit** stays at 550 Mbit/s on 500 to 700 connections. A new link needs 2 to 4 s to open its connections. Meanwhile its leases take over a second, the link's lease window stops growing, and further leases spill to further cold links.
  Ignoring all delay, a larger budget, a larger bound on the count and 0.5 s more target latency each left it above 1.9 (busy). Next: let a new link start with the connection count that the scheduler has seen for its site, as it does with the round trip.
- **150 ms** loses 4.3 of its 7.2 spare seconds at the start, and headers and loss take 1.4. The draft, the manifest and the first pieces each wait for an offer and for a handshake with another server, so the first piece is leased after 1.3 to 2.1 s and arrives after 3.4 s.
- **Contended hosts.** When the host held back 1 to 10 of the 32 cores, the 1 Gbit case took 1.7 floors or more. The delay line stalls then, and the windows take that for a queue.
- **Policers** took longer than at `575d27ee` in single runs with 300 MB and two sites: 1.41 against 1.33 for each connection, and 1.25 against 1.21 for each pair of hosts.
  With one rack of three servers in each site, 40 ms apart, the second took 3.1 against 2.4, with or without BBR. The origin then sends nearly everything over its three pairs with the rack beside it. The change that causes this was not identified.
- The lab has no setting that refuses BBR; the CUBIC runs used a build without the call. BBR beside a service on a lossy path was not measured. On a path without random loss it is never selected.
