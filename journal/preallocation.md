# Preallocation, and the store's share of a rollout

## Problem

The store preallocates every file, so that other programs cannot take the space during a download. On a disk that costs
almost nothing. In a profile of the lab's wide fleet, whose data directories are on tmpfs, `fallocate` had 59% of the samples.
On tmpfs it allocates and zeroes every page, which is slow at first touch in a virtual machine. All 480 agents did so in
the same seconds, and each file's first write waited for it.

## Change

The store does not preallocate on tmpfs. The pages still cost about a third of the samples, now in `write`, but spread over the download.
The space check remains. On other file systems nothing changes.

`rackswarm-lab run wide --size 50MB` under `perf record`, with an early version of the scheduler, on a shared 32-core
machine (measured). The runs are in order, and the load average is that at the start.

| Variant | Load average | Floors |
|---|---|---|
| Preallocated | 50 | 1.56 |
| **Not preallocated** | 66 | 1.19 |
| Preallocated | 110 | 1.34 |
| Preallocated | 153 | Interrupted after 58 s, including the fleet's start |
| **Not preallocated** | 603 | Interrupted after 58 s, including the fleet's start |
| Preallocated | 381 | 1.31 |

Only one run of the new variant finished, so the size of the gain is uncertain.

## Btrfs: one extent for each piece

Btrfs frees an extent only with the last reference to any part of it, and one `fallocate` made extents of up to 256 MiB. A fine-tune clones its few equal pieces, such as the header,
so 24 MiB of weights still occupied 48 MiB after the previous release was deleted. Every successor cloned the same pieces, and a rollback that should have fitted reported a full disk.

Cloning only if most of a file is equal was not built: the remainders add up over a series of small fixes, and a draft does not know the share when it begins.
Instead each piece gets its own `fallocate`. Sparse and overwritten files get their extents at writeback, so each write also starts its own with `sync_file_range`.

`BenchmarkDownload/2GiB-file` on Btrfs, on a loop device in memory, in three alternating runs on a shared machine (measured). The CPU time is unchanged; the rates are mostly noise:

| Variant | MB/s | CPU, s | Written, MiB |
|---|---|---|---|
| One `fallocate` | 574, 708, 596 | 3.18, 3.28, 3.14 | 2,056 |
| **One for each piece** | 654, 470, 765 | 3.21, 3.30, 3.02 | 2,058 |

Files that were written before keep their large extents.

## What remains

Shares of the fleet's CPU samples, from one run each (measured). On wide, `perf` sampled only about a quarter of the fleet's
CPU time, which probably favours long bursts such as these.

| Work | wide, 50 MB on tmpfs | full-rate, 2 GB on ext4 |
|---|---|---|
| Writing pieces | 31.6%, of which 29.0% is the kernel preparing new pages | 7.5% |
| Reading back, in agents beyond the limit of 128 fanotify groups | 6.7% | none |
| Reading and hashing pieces to serve them | under 0.1% | 3.5% |
| Syncing and dropping pages | 0.2% | 3.3% |

On full-rate the store takes about 14% of the samples, or 0.11 of an agent's 0.77 cores.
