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
