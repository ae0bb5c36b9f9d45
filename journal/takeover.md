# Taking over a superseded download or a draft

## Problem

A fix that arrived at 80% of a download needed a fourth release of space to copy from it. With room for 3.5, the store deleted the
download and fetched 101% again. A streamed draft has the same problem on every server at once: at the commit it must become a release
with another digest, in the middle of the rollout.

A draft has since [kept its identity](release-life-cycle.md) at the commit. Takeovers remain for fixes, repeated publications, content that the record already knows, and a release that is [evicted for its successor](retention-planner.md).

## Options

| Option | Result |
|---|---|
| Copy, and evict the previous release for the space | Kept for files whose pieces have moved. It costs the rollback target, and a read and write of everything. |
| Copy, and punch holes behind the copy | Not built. It gives up preallocation, and still writes everything. |
| Rename the whole directory | Not built. It serves the draft, but not renamed files, nor a fix that keeps some files linked. |
| Hard-link each file, then unlink the old name | Rejected. A crash in between leaves one inode in two releases with different content, and a repair of one corrupts the other. |
| **Rename each file, and overwrite what differs** | Chosen |

One rule serves both cases. Any closed release that the retention does not name is garbage, and a new release may move its files. A file is moved if the
reusable pieces that would be overwritten are at most 2% of those that stay in place. It must have one link, and a finished file must grant a write lease, since a service may still map it.

A draft decides before it knows the hashes, from the cuts alone. It keeps the old hashes as *presumed*, and compares each when the real one arrives.
A draft's file is left uncreated while all its known pieces are held locally, so an unchanged shard still ends as a hard link.

Verification moves with the file. Closing a release seals each unfinished file: its status, with a key over the extents that its watch has shown right.
The successor starts a new watch, compares the status, and inherits those extents. A clean restart uses the same seal, so there is no separate hand-over in memory.

## Measurements

From the tests, which count the process's reads and writes (measured):

| Case | Downloaded | Read |
|---|---|---|
| Fix at 40 of 50 pieces, with one changed, one appended and a renamed file, also across a restart | 12 pieces | Under 2 pieces |
| Draft to release, at 0, 25, 50, 75 and 100% | The missing pieces only | Under 1 piece |

## What went wrong

- A file that was complete but not yet read-only was planned as a hard link. The link was refused for its mode, and the file was copied. It showed as a flaky byte count.
- The index first named presumed extents. After a crash, the saved hash could be the new one while the bit still stood for the old bytes. They are now indexed only at a clean close.
- The power-loss test did not notice a removed sync of the hashes, because a takeover happened to sync them later. It now changes a piece after the last takeover.
  Removing the syncs before the rename, the sync of the hashes, or the rule for presumed extents now fails it.

The test's disk model treats a rename between directories as atomic. Without that, no order of syncs could keep a moved file.
