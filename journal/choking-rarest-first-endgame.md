# Choking, rarest-first and endgame in a cooperative fleet

## Problem

BitTorrent's three mechanisms assume selfish strangers, slow access links and churn. Our peers are cooperative and authenticated, have fast ports,
and share a few slow links. Each mechanism had to be restated before it was built.

## Choking is admission control

Tit-for-tat (BEP 3: four upload slots, reranked every 10 s) punishes free riders. There are none here, and it would punish a restarted server,
which has nothing to give. What remains of it is a bound on each server's upload memory, with an immediate `Busy`.

The resource that needs rationing is the uplink, which no single server sees. So admission sits in the site scheduler, as one window per link direction.
Super-seeding (BEP 16) follows from rarest-first: a slow source sends each piece once. Unlike BEP 16, it never waits to see the piece spread.

## Rarest-first

Rarest-first keeps pieces alive under churn, and keeps peers useful to each other. The second reason holds here. The search covers the next
2,048 useful pieces at most, so that a receiver that is far behind gets repeats and takes no first copy.

The first design went oldest first across racks, because a fluid model put rarest-first at 1.99 floors on a chain of sites, against 1.09. That was a wrong guess:
with the oldest of the equally rare pieces chosen, the chain takes as long as before, and a slow origin 1.2 floors instead of 3.7 (simulated).

## Endgame is continuous

BEP 3 asks everyone for the last pieces, which through an uplink would multiply the copies. libtorrent's 20 s piece timeout is half of a lab rollout.

- Inside a rack, any request that takes 4 times the typical latency (at least 450 ms) is duplicated to one other neighbor, at any time.
- Across racks a late lease is moved and never duplicated, after a delay that shrinks to zero with the remaining time. So are the pieces of a stalled server.

The wrong guess was that the last 2% is about requests. In simulation the longest tails (5 s) had no request in flight: two stopped servers had
cut a rack's neighbor graph in two, and the fallback handed out one piece per second. Substitutes for such neighbors took `faults/senders-paused`
from 1.28 to 1.12 floors (simulated, 8 servers per rack).
