# Many publications, and 1,000 channels

## Problem

A record holds the whole desired state, and each publication added 48 bytes of names and lineage to it. Every node kept up to 512 decoded records, so memory grew with the
product of the two: over 1,000 publications from 38 to 58 MiB on an agent (66 at its peak), from 39 to 112 on an origin, and from 45 to 124 on a tracker.
Goroutines, descriptors, metric series, reports, the list of releases and the piece store were already flat.

Records travelled as DEFLATE with the previous one as the dictionary. That window has 32 KiB, so a larger record was in effect sent whole, and then hashed, decoded and stored whole.

## Options

Measured with `go test ./internal/format/record -run XXX -bench LargeRecord`, once on a busy machine: a publisher's record among 1,000 synthetic channels, with a full table of names, of 1.5 MB.

| Option | Bytes to a node | Its CPU | Decision |
|---|---|---|---|
| Raise the limits | 1,010,238 | 35 ms | No |
| Patches, with a signature of the whole state | 1,301 | 35 ms | No: every node still decodes every channel. |
| **Patches, and a signed root of the parts' digests** | 1,301 | 2.3 ms; 8.0 with the check of the publisher's scope against the parent | Chosen |
| Send each channel only to its subscribers | Not built | | Any node's record must suffice for a recovery, and a witness must store what it confirms. |
| Move names to a separate log | Not built | | They would no longer survive with any one record. |
| Zstandard with the parent as its dictionary | Not built | | Each node would index megabytes for each write. The digests already show which parts are equal. |

So every node still holds the whole table, and copies it in memory once for each record.

## The ledger

A file is a patch against a whole envelope, not against its parent. Any record then needs two files, and a patch can be pruned alone. Patches grow with the distance from their base, so a new
whole envelope is written when their sum exceeds it. Memory holds the same bytes, since readers must not wait for a hung disk.

The cost: a damaged envelope takes up to 255 patches with it, where a damaged file lost one record. The node detects that as before, and catches up before it counts as a witness.
The first two records after a revocation, a rotation or a recovery are whole, so that one file loses none of those.

## What else was quadratic

**Wrong guess:** that the record was the main cost of many channels. Profiles showed retention, which scanned its policy for each stored release, and the tracker's reports and events,
which scanned all rollouts for each. Indexes and a pause between passes cut the origin from 1.7 cores to 0.8 while publications ran, and the tracker from 1.25 to 0.6.
Gossip sent a whole record from each node every two minutes, and a tracker sent itself 108 KB/s by polling its own address.

**Failure:** old records were first decoded against the newest one, from which they differ in hundreds of signed parts. A restarted tracker then used a whole core for about 40 s.
Decoding against the last decoded record ended that in the one run that followed.

## What remains

- A node that holds every channel derives all of them in each pass. Its profile is flat: reports, collection, activators and the reconciler take 12 to 20% each.
- A tracker keeps its [audit log](../docs/events.md) in memory. That grows by 1.2 KB on disk for each publication, up to its limit at about 27,000.
- Startup verifies every stored record, which takes about 4 s with 1,000 channels.
- Trackers track each subscription, so the product of servers and their channels is a limit. It was not measured.
- The 512 records and the 32,768 name entries are shared by all channels.

[The benchmarks](../docs/benchmarks.md#many-publications-and-channels) have the results.
