# Record gossip and catch-up

## Problem

A rollout must start, continue and survive restarts with every tracker down. A node with an old or empty disk must learn the
newest record before it activates. Neither may cost anything while a tracker works: a TLS handshake is about 3.7 KB on an
uplink, and a release that only renames files has a budget of 500 KB per uplink.

## Options

| Option | Idle cost | Why not, or why |
|---|---|---|
| A permanent overlay of streams (ring or star per rack, gateways between racks) | Several TLS connections per node, and heartbeats | Not built. It needs failure detection and repair, and a ring with skipped members can split into two cycles. |
| Poll 2 random peers every second while no tracker is connected | None with a tracker | Not built. Extrapolated for the wide profile: 2 cores of handshakes and 1.4% of each uplink during an outage. |
| **Stateless exchanges: offer a new record at once, and repair every 4 s** | One exchange per 2 minutes with a tracker | Chosen. There is no connection state to go stale, and one call serves offers, repair and catch-up. |

Offers go to the successor by name as well as to 3 random rack mates, because 3 random offers alone miss about e^-3 = 5% of a rack.

## The start-up storm

Measured in the lab: 480 agents, 10 Mbit uplinks, a shared 32-core machine with a load average of 50 to 140.
The first wide runs logged about 300 failed handshakes, and some uplinks were 80% busy before anything was published.

**Wrong guess.** I blamed catch-up. A new tracker needs 2.5 s to catch up, so after 1 s every agent asked the origin and 3 agents in other
racks. I made agents wait 15 s for a connected tracker, and ask rack mates first. The storm did not change: 159, 309 and 231 failed handshakes
against 149, 308 and 378. The change stays because it removes calls that have no use, but it has no measured gain.

**Cause.** The counters showed traffic between the racks of a site and almost none between sites, which gossip cannot produce.
A new agent gave the swarm a membership of itself alone. If the tracker's list took over 500 ms, the agent elected itself scheduler, and
dialled all 119 other agents of its site when the list came. That filled the uplinks, so the next agent's list came late too.
The agent now gives the swarm no membership until it knows a peer.

Busiest uplink during the 1.6 s after the fleet is ready, in alternating runs (measured):

| Variant | Share of the uplink rate | Drops | Cores of all nodes |
|---|---|---|---|
| Catch-up change only | 0.81, 0.80, 0.70 | 5246, 13550, 841 | 6.1, 7.6, 2.0 |
| Membership fix, without the 15 s wait | 0.001, 0.001 | 0, 0 | 0.7, 0.5 |
| Both | 0.001, 0.000 | 0, 0 | 0.6, 0.5 |

The time limit of the series cut off the third run of the last two variants.
