# Choking, rarest-first and endgame in a cooperative fleet

## Problem

BitTorrent's three mechanisms assume selfish strangers, slow access links and churn. Our peers are cooperative and authenticated, have fast ports,
and share a few slow links. Each mechanism had to be restated before it was built.

## Choking is admission control

Tit-for-tat (BEP 3: four upload slots, reranked every 10 s) punishes free riders. There are none here, and it would punish a restarted server,
which has nothing to give. What remains of it is a bound on each server's upload memory, with an immediate `Busy`.

The resource that needs rationing is the uplink, which no single server sees. So admission sits in the site scheduler, as one window per link direction.
Super-seeding (BEP 16) survives as the rule that a rack with the only copy sends each piece once. Unlike BEP 16, it never waits to see the piece spread.

## Rarest-first only inside a rack

Rarest-first keeps pieces alive under churn, and keeps peers interesting to each other. Inside a rack the second reason holds: a piece that
only one neighbor has is a fresh import, and taking it first relieves the importer. It is limited to a neighbor's 32 oldest useful pieces,
so that writes are near sequential and a forwarded piece is still in memory.

Across racks the order is oldest first. Rarity is handled by assignment: each rack takes a share of the pieces that its site lacks, and unsent
pieces leave a scarce rack before any repeat. Rarest-first across racks was not built. A fluid model that predates this code put it at 1.99 floors
on a chain of sites, against 1.09, and the real scheduler's chain result with oldest-first is in the benchmarks.

## Endgame is continuous

BEP 3 asks everyone for the last pieces, which through an uplink would multiply the copies. libtorrent's 20 s piece timeout is half of a lab rollout.

- Inside a rack, any request that takes 4 times the typical latency (at least 300 ms) is duplicated to one other neighbor, at any time.
- Across racks a late lease is moved and never duplicated. Its timeout halves once the rack has nothing else to lease.
- The pieces of a stalled server count as absent, so they are imported again.

The wrong guess was that the last 2% is about requests. In simulation the longest tails (5 s) had no request in flight: two stopped servers had
cut a rack's neighbor graph in two, and the fallback handed out one piece per second. Substitutes for lagging neighbors, and subscribing to the holder
that the scheduler names, took `faults/senders-paused` from 1.28 to 1.12 floors (simulated, 8 servers per rack).
