# Uploads as leases, and repeated commands

## Problem

A channel had one slot for a reservation and one for an upload, and only a later command cleared them. An interrupted `publish` showed as "stalled" for ever.
A later publication that failed displaced a running one, whose servers then downloaded 1.55 copies. Repeating `publish` of the active release cancelled a running upload,
and repeating a superseded one overwrote the fix that had superseded it.

## Who ends a lease

Only an operator can sign a record, and after SIGKILL there is none. These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A signed expiry time | No other decision depends on clocks that agree. A server whose clock is a minute ahead would never stream. |
| Heartbeats to the trackers, or the origin's report of its open uploads | Soft state in three protocols. Trackers could disagree, and servers that hear records by gossip would not hear it. |
| **A renewal record every 15 s, timed by each node from when it stored it** | Costs 32 records for 8 minutes. The ledger prunes them first, and they need no quorum of servers. |

An outage of the trackers also lapses a lease, so a lapse deletes nothing and a late renewal revives it. A restarted node takes the lease's age from the modification time of the record's file.
Without that, every tracker restart showed a dead upload for another 45 s.

With a list of publications, `min_reservation` became unnecessary: a publication is superseded when it is no longer listed. That also lets `remove-channel` end publications without a tombstone.

## Repeated commands

- A superseded publication never committed, so nothing remembered its name. The record that supersedes it now marks the name, unless its lease has lapsed:
  a lapsed upload must block nothing. A publisher that was only paused marks its own name when it learns its fate.
- A retry used to rank by its own start, so it could finish before a fix that had started after the first attempt, and cancel it. It now has the rank of the first attempt that is still listed.
- A repeated `rollback` still ends running publications. Treating it as a no-op would let `rollback` exit 0 and a publication that started earlier take effect afterwards.

## Confirming a copy

"The source may be deleted" rested on a `Finish` from before the commit. It now needs `AddRecord` and `Finish` to succeed after it, and uploads again if they do not.
An idle publisher kept five connections; it now keeps one.

## Names

A name was bound to a manifest digest and one piece size, but each file inherits its cuts from what the fleet holds. Once the manifest had left retention, the same files gave another digest.

| Option | Result |
|---|---|
| Origins keep every manifest | Exact, but lost with an origin's disk |
| Store each file's piece size | Unbounded for 250,000 files, and copied cuts follow no piece size |
| A second SHA-256 over fixed blocks | 0.7 core-seconds per GB, a third more (measured for the first) |
| **CRC-32C of each piece, combined into one per file** | 0.1 core-seconds per GB (measured), and it also checks second reads |

The first version replaced the digest by this fingerprint. That was wrong: a rollback to a release that only an origin remembers would have signed whatever digest the origin named.
The table keeps both. At its limit the oldest entries are dropped, where every publication used to fail.
