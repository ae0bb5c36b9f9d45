# Moving deltas through the swarm

## Problem

The codec saves bytes only if both ends hold the same base, and fleets are mixed: new servers, damaged disks, a fix on top of an unfinished rollout.
Figures are measured, with generated bf16 weights and a light fine-tune.

## Choices

- **The map is a swarm content that the record names.** Deltas that list their own base ranges would need no map, but a server that got a piece in plain form
  could then never encode it, and a tenth of the servers without a base would spread plain pieces through every rack.
- **A request names the base and the map**, in 32 bits. The same content can be published twice with different bases, and a delta against the wrong one would blame a healthy peer.
- **The sender hashes its base; the receiver does not.** The piece's own hash checks the receiver's base for free. Only after a mismatch is the base hashed, to decide who is at fault.
- **An answer says which encoding its sender tried.** Otherwise every relay would read its base to retry a delta that did not pay.
- **The origin encodes on the first request, and has a cache of 192 MiB.** A spool on disk was planned, but a miss costs only about 3 ms per piece.
- **24 samples decide whether a release gets a base at all**, so a retrained model causes no reads of it.

## Encoded or raw inside a rack

Two racks of 40, 50 MB at 20 Mbit/s, one run each on a busy machine. Raw needs no read of the base and no decoding, but 3.3 times the traffic.

| Inside the rack | Floors, rack as one pool: first release | The same: fine-tune | CPU per server for the fine-tune, switched rack |
|---|---|---|---|
| Raw | 4.28 | 4.21 | 0.59 s |
| **The smallest form** | 2.87 | **1.39** | 0.79 s |

Encoded is the one rule, for the plain codec too. The cache then holds only the frame that travelled.

## A slow disk made deltas slower than plain pieces

Four servers and the origin on one virtual disk took 1.03 to 1.26 floors with deltas, against 0.74 without: a cold base doubles the disk's load.
To isolate it, a test build limited each agent's reads and writes together to 60 MB/s, at 200 Mbit/s. That is a disk of 300 MB/s at full rate. One run each, 400 MB:

| Rule | One rack of 8 | Three racks of 4 |
|---|---|---|
| No deltas | 0.74 | 0.77 |
| Always deltas | 0.95 | 1.09 |
| Plain inside the rack while base reads queue | 0.86 | |
| **And a server whose reads still queue suspends its base** | 0.79 | 0.76 |

The first rule alone disappointed, because the scheduler keeps one importer per source, and that server still read the whole base. Suspension passes the job on.
It restores parity, not the gain: an importer that rotated for every piece could reach about 0.45 here (computed).

## Memory

At full rate with 8 servers an agent peaked at 309 MiB. Each waiting piece held a decoded buffer, and frames of many sizes filled many pools.

| Change, cumulative, one run each | Peak |
|---|---|
| At most 16 MiB being decoded | 260 MiB |
| A garbage collection every second, not every tenth, while the cache is large | 140 to 171 MiB |

## Traps

On tmpfs, the virtual machine's first touch of memory was 56% of the agents' CPU time, and the first run took 0.82 floors against 0.35 and 0.36 for the next two.
On separate machines with cold caches, 5 GB took 0.340 floors at 1.53 cores and 139 MiB (one run).
