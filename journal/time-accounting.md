# Time accounting in `report`

## Problem

`report` inferred causes from byte counts. It gave an agent that was starved of CPU a blank reason, and blamed other traffic on idle links in five of five runs of a model's review.

## Design

| Option | Result |
|---|---|
| Timers around every read, write and fetch | Not built. They overlap, so their sum is no share of wall time, and they cost per piece. |
| Pressure stall information | Not built. It describes the host or cgroup, which the service shares, and is often disabled. |
| **Sample one exclusive activity** | Built. An agent with an unfinished release wakes ten times a second, and its reports grow by at most 15 integers. An idle one sets no timer. |

- A sample whose timer is over 5 ms late counts whole as `core`. Counting only the lateness would miss most of a stall that is shorter than the interval.
- Intervals are random, since a CPU quota also has a period of 100 ms.
- The first version named the one activity with the most excess time. A slow port was then "receiving from outside its rack", like a slow uplink. The network activities are now summed, and the rack peers' finish tells the two apart.
- A rack counted as slow when it was 3% behind, which is the age of one report in a rollout of 25 s: 15 s of one run were blamed on racks that all finished together. It must now be 2 s behind.
- The limit is only an upper bound. On a jittery path, the best measured rate gave 16 s where the hardware needs 4 s. An earlier rollout on the same link corrects it.

## Evidence of other traffic

| Rule | Idle link, busy host | Streams from the start | Streams that double midway | Two greedy flows |
|---|---|---|---|---|
| One burst in the last 5 s, below 80% of the best rate | **Blamed for 11 of 19 s** | Found | | |
| A queue for 3 s on end, below 80% of the best rate | Not blamed | Missed | | |
| That, or bursts that recur for 3 s | **Blamed for 4.5 of 9.5 s** | Missed | | 6.6 of 16 s |
| That, or a queue of three times our own, for 60% of 3 s | Not blamed | Not repeated | 14 of 22 s | 5.8 of 16 s |

The hosts' load differed between these runs (averages of 75 to 370 on 32 cores), and the first had the highest. Steady traffic on a link that was never seen idle looks like a slower link, and counts as `network`.
On 43 separate machines without any other traffic, the last rule blamed it for 46 of 71 s, at 90% of the uplinks' rate: the hosts' tunnels caused the long delays, and one site's links were enough.
**So only a queue below 80% of the best rate counts, and only at the racks that set the pace.** A greedy flow then shows once the probes of the queue budget have found a higher rate.
On an idle path with 20 ms of jitter, the earlier rule blamed other traffic for 0.6 of 20 s, with the earlier flow control, and for none of 14.8 s once pieces were spread over connections.

## Checks against a known cause

Measured once each in the lab, with 16 servers in 4 racks, 50 Mbit uplinks and 50 MB.

| Truth | `report` |
|---|---|
| Nothing | `network` for 8.7 of 9.1 s; 6% computing, 66% sending, 2% disk, 27% waiting; no server is late |
| One disk is slow for 12 s | `slower machine: 11.7s more writing, copying or rereading files` |
| One port has half of an uplink's rate | `slower machine: its port: 8.5s more on transfers` |
| One agent is stopped for 95 of every 100 ms (8 servers, 200 Mbit) | `slower machine: 7.5s more waiting for a core, or throttled` |
| Every agent is stopped for 60% of the time, up to 200 ms at once | `cpu`; 78% waiting, on a host with further load |
| One agent is paused for 10 s; killed for 10 s | `fault: 10.1s more suspended`; `fault: 10.1s more stopped or unreachable` |
| Hooks of 3 s, one at a time | `activation`; `waiting: 7.3s more waiting for a grant` |
| One uplink has half of its rate | `slow_rack`; `waiting: its rack's uplink or the path to it: 8.2s more` |
| 15% loss at 40 ms between the sites, 10 floors (8 servers, 20 MB) | `packet_loss` for 20 of 33 s; `waiting: packet loss on the path to its rack: 28.3s more`. Before a delayed transfer was required, retransmitted probes passed for other traffic for 10 s. |
| 1% loss, 1.18 floors (8 servers, 100 MB) | `network`, and no time counted as `loss` |
| Streams that double midway; two greedy flows (8 servers) | `other_traffic` for 14 of 22 s; for only 6 of 19 s, behind `network` |

`TestBottleneck` no longer infers `local_copy` from byte counts; `TestMeasuredActivityLimitsARollout` replaces that case. `TestOnlyALinkWithOtherTrafficIsYielding` now requires that one burst is no evidence.

## Cost

In three alternating runs of the fleet above, an agent used 0.81, 0.87 and 0.69 CPU seconds without the samples, and 0.84, 0.76 and 0.81 with them. The rollouts took 10.0, 10.1 and 9.8 s, against 10.9, 13.2 and 9.2 s.
The load average was up to 250, so these runs resolve no difference. The trackers' cost at 10,000 servers was not measured.
