# One planner for what to delete

## Problem

Five places decided what to delete, each from the absence of a reference, and each one release at a time until a write succeeded. Reproduced with real processes:

| Steps | Result |
|---|---|
| Publish releases to a nearly full origin on Btrfs | Four rollback releases are deleted for one, which still fails |
| Interrupt an upload, and publish to another channel | The rollback releases go, and the dead upload stays |
| Two uploads at once, of which either fits | Both fail, after evicting |
| Stage a release that barely fits | 1.9 MiB is left for the service |

## Design

`retention.PlanEviction` and `PlanCollection` are pure. An engine describes its space as allocations, each with the set of releases that own it.
That one form covers an origin's shared pieces, hard links, cloned blocks and reservations, and the planner's time does not grow with the number of pieces.

| Choice of victims | Verdict |
|---|---|
| The lowest priorities until the request fits | Deletes a release whose blocks the active one shares, or a small upload, for nothing |
| The smallest sufficient set | Prefers one valuable release to two worthless ones |
| **Start from all candidates, and spare each from the most valuable down while the rest suffices** | Chosen. No victim is needless, and none goes while lower ones suffice. |

A streamed upload's size is unknown until its last hash, since any piece may be stored already.

| Plan for | Verdict |
|---|---|
| The known pieces | An upload that is too large evicts everything, one segment at a time |
| The whole release | Refuses a small fix on a nearly full origin |
| **Both: evict for the known pieces only if the whole would fit, and otherwise wait for hashes** | Chosen. The publisher then hashes ahead, and reads the pieces again. |

An origin plans for the whole upload, but deletes only at the write that needs the space, so an interrupted upload evicts as little as possible.

## What the random test found

`TestRandomLifeCycle` runs real processes on nearly full ext4, XFS and Btrfs volumes. The planner passed its generated states at once. Every fault was in what the engines told it.

- **Btrfs is late in both directions.** We knew that it frees blocks at the commit. It also leaves preallocated and written blocks out of `statfs` until then, so a draft's files passed the check one by one
  and took 4.5 MB of the reserve. Allocations are now counted, and the volume is synced when the count could change a decision.
- **The wait for freed space timed out,** because other writers used that space first. It now adds their allocations.
- **A preallocation during a measurement** counted as free space. Reading in the other order counts it as needed twice, which evicts for nothing. It takes a lock.
- **An evicted upload cleared its own fault** with a measurement from before the eviction, and allocated again.
- **A full server deleted the staged release that a fix was based on,** and fetched all of it. Replaced releases used to be garbage, which is taken over, and had become delta bases, which are not.
  A release that is about to be evicted is now taken over first.
- **An upload whose manifest was stored could not be evicted,** since the open manifest counted as a pin.

## Pending clones

A release reserves no space for the pieces that it will clone, so deleting their source gains nothing for those bytes. At first, such a release counted as an owner of the whole source file.
A draft that was refused space had its clones suspended, so one equal header made a staged checkpoint appear to free nothing, and the final release stayed at "disk is full" on XFS and Btrfs.

| A pending clone owns | Verdict |
|---|---|
| The whole source file | The stall above |
| Nothing | Not built: it would evict a source whose pieces then need the freed space, for a release that still does not fit |
| **Its range of the source file** | Chosen. `TestEvictionCountsOnlyTheBytesOfPendingClones` checks both cases. |

## Cache

Any release used to take over any cached file with a matching piece. Fine-tunes of one architecture have equal headers, so one overwrote another channel's interrupted upload,
and the server fetched 456 MiB for a release of 270. Restricting takeovers to the same channel had its own fault: the other channel's cache became a source, which outranks a rollback release,
so a full disk evicted the wrong one. A lack of space therefore permits the takeover again.

Eviction ran only for a download, so an upload that was interrupted after 2 MiB kept 85 MiB preallocated while the service filled the disk. Each collection now deletes cache until the reserve is free.

## Read errors

The origin punched out a piece after one `EIO`. Keeping it advertised would be wrong for a bad sector: nothing would refill it, and `publish` would skip it.
Both engines now withdraw the piece but keep its bytes, and read them again until they prove right or wrong, or another copy arrives.
A server that opens a release has advertised nothing yet, so there an `EIO` fails the open, for up to 10 s. Without that limit one bad sector in an old release would block every download.

## Size

The change was expected to shrink the engines, and did not. Reservations, block sharing and the rechecks are new, and the old decisions were short because they ignored those.
