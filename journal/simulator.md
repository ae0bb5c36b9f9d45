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
