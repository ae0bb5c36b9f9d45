# The simulator's network model

## Problem

The scheduler reacts to latency, so a fluid model with instant control messages would flatter it. A packet-level model of TCP would be too slow for 10,000 servers.

## Choice

Segments of 3 ms of link time pass through FIFO queues under a congestion window, and control messages wait in the same queues.
A piece inside a rack is one segment. The simulator reads the lab's scenario files, so a case is written once.

## Calibration

| Guess | Effect | Correction |
|---|---|---|
| 10% of control messages are lost at a full queue | 1.24 to 1.29 floors on a mesh; the scheduler's own rack was far ahead of the others | 1%. The lab drops about 0.5% of all packets. |
| A window is at least one segment | 160 connections overfilled a shared rack pool | Windows below one shorten the segment |

The first guess was useful: it showed that windows of 200 ms left no room for a retransmission.

With the same code, the simulator gave 1.09, 1.17, 1.20 and 1.13 for the mesh, the origin in a rack, the chain and a cut link.
The lab gave 1.09, 1.13, 1.17 to 1.18 and 1.14 (4 servers per rack). It missed one real fault: its connections share a link more evenly than TCP's do,
so it never showed that an age limit alone cancels healthy leases (1.077 copies in the lab).

It sends no acknowledgement bytes and spends no time on publishing. With the second scheduler it gives 1.09 for `wide`, where the lab gives 1.10.

## Receive windows

A queue budget of 2 ms is shorter than one segment. Segments of 0.3 ms would cost ten times the events, so the simulator multiplies every budget by 10, and divides the delay that it reports by 10.
Control messages therefore wait longer than they really do.

| Guess | Chain at 1 Gbit, in floors | Correction |
|---|---|---|
| Every window doubles while its queue is empty | 1.18 to 1.24: with queues ten times longer, links swung between 40% and 150% every 180 ms | Only on paths of 10 ms or more: 1.135 |
| One segment may fill a window | 1.135, and 1.084 on a mesh: two links in series each idled while the other sent | At least two segments: 1.106 and 1.052 |
| Acknowledgements wait in the reverse queue, and that counts as delay | Correct for windows that follow the round trip, and it showed [why those fail](site-scheduler.md#the-data-pendulum) | The product measures one-way delay, so they cost no rate: 1.06 |

The windows are ideal. At 20 Mbit, where a real one is about two packets, the first real windows took 1.43 on a chain for which the simulator gave 1.12 (40 MB).

## Speed

500 racks of 2 servers took five minutes at a scale of 64. A timer cost 1.7 µs, mostly in cache misses, and the product's own code was a third of the time. All times are single runs on a machine with other load.

| Change | Effect |
|---|---|
| Reused packets instead of closures, and shards on 6 cores | 125 racks of 4: from 81 to 39 s, at the same CPU time. 500 racks of 2: 92 s, with 312 CPU seconds |
| Reading each interval's packets ahead, and huge pages | 500 racks of 2: 65 s, with 201 CPU seconds. Huge pages alone save a fifth on one core |

The shards of a site exchange packets every 0.5 ms, and sites once per shortest link delay. With 125 racks, shards gave 1.555 floors and one goroutine 1.512. Small fleets kept their exact results.

The product's code is now 60 to 80% of the time, and a full target still takes 40 CPU minutes, since schedulers run a pass every few milliseconds whatever the scale. The slowest sites finish on one core.

**Wrong guesses.** Shards alone gained nothing for 20 GB to 125 racks: packets that move between cores cost what the cores saved. Larger segments for scaled pieces were meant to halve the timers, and left 185,000 per rack.
A fluid model of the data was not built: it would leave the product's share, and change the judge together with what it judges.

## The bias of scaled pieces

At a scale of 64, 32 racks of 2 to 40 servers took 1.50 floors, against 1.12 at a scale of 4. The loss was in the steady rate, and not at the start or the end.
Eight requests of 64 MiB filled the queue of each port, and the imports yielded to it.

| Option, at a scale of 64 | Floors |
|---|---|
| Four requests instead of eight | 1.48 |
| Queue budgets three or nine times as large | 1.32, 1.26 |
| **8 MiB of each request in flight**, so 64 MiB as in a real node | 1.25 |
| 4 MiB of each | 1.29 |

The product had the same fault with real pieces of 4 MiB, of which it requested 64. `MaxRequestedBytes` brings 60 GB to 16 racks from 1.184 to 1.092 floors (simulated, unscaled).

## The generated target

At scale 64, the origin's site and the worst other took 1.53 and 1.23 bounds in `target/1`, and 1.56 and 1.97 in `target/101`. [Later runs](full-target.md) replaced these. `target/1` ran at commit `68d60877`, before the last changes to late racks and slow servers. `target/101` ran at `347ae3ad`, and the reduced networks at `8fb675a2`. No run of 1 TB finished: a second one had no complete site after 24 CPU minutes.

In `target/101`, 1.83 copies crossed the 2.4 Gbit link into a site of 17 racks, so it and the site behind it took 1.97 bounds. [Direct imports](bugs/direct-imports-starved-leases.md) were later found to fill that link. A star of such sites with paused schedulers gave at most 1.21 copies at a scale of 64, and 1.05 at 16.

The judge integrates the rate of each server's widest path over time. "Cut-off sites may add the outage" would be too strict where a cut leaves a slower path, and the integral equals that rule where it leaves none.

Three of six new small networks miss the limits. In `small/611` every server of a transit site is dead or at 1% of its rate, and the site behind it takes 2.86 bounds; at a scale of 32 its bypass needs 15 s to start.
In `small/407` three of the five servers beside the origin are faulty. In `small/305` two of a transit site's three racks are. [Their causes](small-sites.md) were traced later.

A long link costs 2.5 s at its start, and each further one 0.5 s (120 ms, unscaled). Initial windows 16 times as large, a longer offer lead and a faster rate average saved at most 0.1 s, so handshakes and slow start are the likely cause.
