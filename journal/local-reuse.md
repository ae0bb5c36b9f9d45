# Reusing local pieces and files

## Problem

A release that renames files, or changes 2% of them, needs almost no network time. Local copying and hashing then decide
when it activates. Hashing 60 GB again takes about 48 CPU seconds, and about 40 s of this disk's time (extrapolated).

## Design

- A reusable piece counts as held at once and is served from its old location, so a rack never imports it. The copy overlaps the download.
- An identical file is reflinked, or else hard-linked. Seals are kept by inode, so the new release takes over the old one's
  seal and reads nothing. Bit rot changes no timestamp, so a seal is inherited for only 24 hours; the scrub renews it.
- `link` and `unlink` change ctime, which would void the seal of the **other** release and make a rollback hash everything.
  The store compares the status before and after its own call, and carries the seal over if only ctime and the link count changed.
- Breaking a hard link before a repair was considered, and costs a full copy. It is unnecessary: linked files have equal
  content, and only verified bytes are written, so a repair in place fixes both releases.

## Measurements

`BenchmarkInstalledRelease`: 2 GiB in two files, not cached, on ext4 (hard links). Shared 32-core AMD EPYC virtual machine,
load average 13 to 45, three runs (measured). `dd` with direct I/O, just before each run, wrote 2.0, 1.5 and 1.0 GB/s and read 1.7, 1.4 and 1.4 GB/s.

| Operation | Time | GB/s | CPU, s |
|---|---|---|---|
| Renamed files, seal inherited | 7, 8, 9 ms | | 0.015, 0.019, 0.017 |
| Hashing the same files, as after a restart | 1.32, 1.63, 1.19 s | 1.6, 1.3, 1.8 | 7.1, 6.2, 5.4 |
| `verify` | 1.23, 1.55, 1.12 s | 1.7, 1.4, 1.9 | 6.9, 6.2, 5.2 |
| Fix of 2%: read, hash, write and sync | 1.44, 1.75, 1.58 s | 1.5, 1.2, 1.4 | 5.4, 6.0, 5.8 |

All three passes over the data reach at least 84% of that reading speed.

The copy first used every core, and a profile of the parallel passes showed kernel spin locks next to SHA-256.
One run each, at a load average near 100, so only the large differences count (measured):

| Variant of the 2% fix | Time, s | CPU, s |
|---|---|---|
| 32 workers | 2.05 | 22.1 |
| 32 workers, `POSIX_FADV_RANDOM` | 1.90 | 17.7 |
| 32 workers, 32 consecutive pieces each | 1.99 | 15.4 |
| **8 workers** | 1.59 | 7.0 |
| 8 workers, 32 consecutive pieces each | 1.95 | 6.2 |

Read-ahead was the wrong suspect: the worker count is what matters. Passes that only hash still use every core, for faster disks.

Not built: cloning the unchanged ranges of a changed file on XFS or Btrfs. It would save the writes and the space, but not the reads.
