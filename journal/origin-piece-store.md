# The origin's piece store

## Problem

The origin kept a file tree per release, like a server. A 2% fix made it copy every file, while the servers sat sealed and waited for the commit.
Eight retained releases took eight copies, and a full disk refused a new release instead of evicting an old one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Trees with cloned ranges | Helps only on XFS and Btrfs |
| One file per piece | Needs no index, but an inode and a sync per piece, for up to a million pieces in a release |
| Packs with a synced index log | Two syncs in series per commit, and a lost index loses every piece |
| Packs of self-describing records, each synced once, with an index that is only a cache | Chosen |

A record's checksum covers its offset, so a release that itself contains a pack cannot confuse the scan. Four packs are open at once,
because Linux serializes buffered writes to one file. Removal punches holes: compaction would rewrite 98% of a release to drop the 2% that a fix replaced.

## Results

Measured, three alternating runs, with the method of [streaming publication](streaming-publication.md), at 5 GB:

| | Trees | Packs |
|---|---|---|
| Written for a 2% fix, in copies of the release | 0.999 | 0.025, which is the changed pieces |
| Upload of a new release until durable | 5.6–15.1 s, after 1.7 s of hashing | 3.1–5.0 s, hashing included |
| The same for the fix | 5.7–13.2 s, after hashing | 3.7–6.3 s, hashing included |

100,000 files of 2 kB take 6.0 s for the whole `publish` (one run on a busy machine). Trees took 8.1 to 10.3 s, and needed twelve connections for that.

On virtual machines the origin uses about 8 CPU s per uploaded GB, probably for the first touch of page cache. The pages are kept all the same,
since each piece is read again for up to nine receivers.

## Mistakes

- **Removing unreferenced pieces when an upload closes** races with the record that commits it. They are now removed only for space, or when the set of retained
  releases changes while no publication is reserved, and `publish` hands the origin both its reservation and its commit.
- **Trimming under the catalog's lock.** Deleting the predecessor of a fix touches every pack, with two syncs each, and the next publication's manifest would have waited for that.
  Pieces are now only marked, and a background task punches the holes.
- **An index must not outlive a hole.** It is removed, and the directory synced, before the first hole is punched. The power-loss test restores the directory
  at every sync, with each unsynced sector, size and entry kept or lost at random.
- **A failed sync cannot be retried**, since Linux marks the pages clean. The pack is deleted, and a pack without an index is hashed with direct reads.
- **Migrating one release at a time** freed nothing of a file that another release linked, so four releases in 955 MB did not migrate with 196 MB free.
  Identical files of all releases are now consumed together.
