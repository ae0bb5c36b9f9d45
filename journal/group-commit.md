# Group commit, and an index that is never synced

## Problem

A piece may count as verified only once it is durable. Syncing often costs CPU time and disk flushes, which matters
when hundreds of agents share a disk. Syncing rarely leaves a large last sync between the last piece and the activation.

## When to commit

`BenchmarkSharedDisk`: 240 stores on one ext4 disk, each receiving 171 pieces of 64 KiB at 38 per second. Shared 32-core
AMD EPYC virtual machine, load average about 20 to 45, three alternating runs (measured).

| Policy | Syncs per store | CPU, s | Last piece to last activation, ms |
|---|---|---|---|
| Whenever a piece is pending | 165, 162, 163 | 31.9, 35.0, 34.3 | 130, 107, 106 |
| After 1 s or 32 MiB, and after the last piece | 11, 11, 11 | 9.1, 9.3, 9.5 | 234, 249, 327 |
| **The same, and once the batch exceeds the missing bytes** | 14, 14, 14 | 7.8, 7.3, 12.4 | 67, 65, 111 |

The chosen rule halves the batches towards the end, down to 512 KiB. Three more syncs cut the finishing time to a third.
The sealer requests the last commit after its `chmod`, so one `fsync` covers the data and the mode. All files are created
at the start, so their directories are synced once, early.

## Many files: `syncfs` was tried and removed

One `syncfs` in place of more than 256 `fsync` calls is faster on a quiet disk. `BenchmarkDownload`, files of 4 KiB, alternating runs (measured):

| Variant | 10,000 files, s | CPU, s | 100,000 files, s | CPU, s |
|---|---|---|---|---|
| `fsync` on 8 workers (an earlier series) | 2.01 to 2.14 | 5.5 to 6.2 | | |
| `syncfs`, as in commit 73b60ba | 1.73, 1.37, 1.27 | 2.5 to 2.8 | 11.9 | 28 |
| **`fsync` on 32 workers** | 1.65, 1.72, 1.63 | 4.1 to 4.5 | 17.1 | 48 |

But it waits for every other program's writes too. Beside heavy writers, 31 nodes with a release of 1,508 files each stayed in one
sync for over 3 minutes, while a fleet with 4 files finished rollouts in 6 to 14 s on the same disk. The call was inferred, not traced.
Before Linux 5.8 it also hides write errors. Five seconds at 100,000 files do not justify either.

## The index

The first idea was an append-only log with its own sync, which doubles the syncs. But a lost index must cost no download
anyway, so resuming already hashes the data that the index does not name, skipping holes with `SEEK_DATA`. The index is
then only a cache, and needs neither a sync nor a rename: a checksum detects a torn write. It is written after the data's
sync, so it never names a piece that a power loss can remove.

## Checking it

`TestPowerLossAfterEveryOperation` models only what fsync(2) promises. After each create, write, sync, chmod, link,
rename and removal of a rollout, a fix, a rollback and a collection, it restores three disks: all, half and none of the
unsynced sectors, modes and directory entries are lost. Each must recover without losing a reported piece.

Five syncs were removed in turn to test the test: of file data, directories, the manifest, the symlink, and the mode change.
It caught four. It missed the mode change, because the data's sync always came later. The test now forces the other
order for one file, and catches that too.

## Faults

- A failed `fsync` is reported once, and the pages may then be clean. Its pieces are withdrawn, not synced again.
- The first recovery probe wrote only its own file. A fault limited to the release's files would have cleared at each
  probe and caused a download loop. The store now keeps the piece whose write failed, and the fault lasts until that write succeeds.
- Reporting a slow disk only for a sync of over 5 s missed the lab's disk that takes 250 ms per write. Write latency is now tracked too.

## Scale

`BenchmarkDownload` with 4 KiB pieces, one writer, four runs (measured). The heap excludes the manifest.

| Release | Time, s | Last piece to activation, ms | Heap, MiB |
|---|---|---|---|
| 60,000 pieces | 0.79, 0.74, 0.75, 0.72 | 13, 12, 11, 10 | 1.7 |
| 600,000 pieces | 7.5, 6.8, 7.2, 7.0 | 48, 45, 52, 51 | 11.6 to 16.3 |
| 10,000 files | 1.9, 1.2, 1.2, 1.2 | 772, 122, 103, 123 | 5.5 |
| 100,000 files | 11.8, 11.1, 11.1, 12.1 | 1167, 983, 1026, 1101 | 23 to 30 |

With many files, the finishing time is mostly the two status checks of every file and the directory walk (not profiled).

## The full-rate profile on one disk

With 5 GB the profile took 1.49 floors on a disk, against 1.11 to 1.25 with 2 GB. Commits and read-backs were suspected first.
The block device's counters showed another cause (measured, one run, nine nodes on one virtual disk):

| Part of the run | Writes, GB/s | Disk busy | Reads, GB/s |
|---|---|---|---|
| The first 28 GB | 0.86 to 1.20 | 44 to 57% | up to 0.27 |
| The rest | 0.51 to 0.60 | 88 to 100% | up to 0.20 |

The disk sustains about half of the 1.13 GB/s that nine nodes need. A real server needs 0.125 GB/s of its own disk.

Repeated on an idle machine with streaming publication, three alternating runs (measured), the miss remains, and is mostly the disk's:

| Nine writers of 5 GB on one disk | Floors |
|---|---|
| `dd oflag=direct conv=fsync`, with no network | 1.40, 1.13, 1.30 |
| `full-rate` | 1.35, 1.55, 1.48 |
| `full-rate` at `3abcfed` | 1.55, 1.49, 1.82 |

Each node writes 1.000 copies, so the store has no write left to save. The remaining gap to `dd` was not traced.

With one disk for each node the miss is gone: 5 GB took 1.046 floors from an origin to one server on separate machines, with cold caches (measured, one run).
The server wrote 5,001 MB and read 3 MB. On the shared machine, one writer stores 840 to 990 MB/s for 1.3 to 1.5 CPU s/GB, of which the hash is 0.8 (`BenchmarkDownload/32-files`, three runs).
