# Keeping the live model in the page cache

## Problem

A download passes 60 GB through the page cache of a server whose model is memory-mapped. Dropping each page right after its
sync would protect the model, but rack mates ask for a piece just after it arrives, and would cause disk reads.

## Design

The store lists the 2 MiB blocks that it has synced or read, by last use, and drops those beyond 128 MiB with
`POSIX_FADV_DONTNEED`. That is one second of a 1 Gbit download. Blocks are aligned because the call ignores partial pages,
and pieces of model files are not aligned.

Files of the active release, and files with several links, which may be the same inodes, are never dropped. They are
read with `RWF_DONTCACHE` where the kernel has it, which discards only the pages that the read itself brought in.

An origin has no model, and drops nothing. With the bound it read each piece up to 2.7 times, once for each rack that was more than
the cache behind. In one pair of `full-rate` runs with 2 GB, the disk's reads fell by 1.4 GB (measured); the times were within the noise.

### Later: reads bypass the cache

`RWF_DONTCACHE` needs Linux 6.14, and Btrfs refuses it. A read now uses the cache only if `mincore` finds the whole range there, and `O_DIRECT` otherwise. `RWF_NOWAIT` would start
a readahead, and `cachestat` needs Linux 6.5. No read adds a page any more, so the list of blocks, the notion of a live file and the origin's exception are gone.
The store drops only what downloads wrote, first in, first out. That list was first kept for each release, so 12 channels of 64 MiB stayed cached whole (measured). It is now one for the store.

## Direct writes

A throwaway C program wrote 1.5 GB in shuffled 1 MiB pieces at 1 Gbit/s, with an `fsync` every 32 MiB. All variants ran at once on ext4, twice (measured).

| Variant | CPU, s/GB | Mean time of a write, ms |
|---|---|---|
| **Buffered, pages dropped beyond 128 MiB** | 0.60, 0.56 | 0.5 |
| The same, beyond 32 MiB | 0.59, 0.57 | 0.5 |
| `RWF_DONTCACHE` | 0.57, 0.52 | 1.0 to 1.2 |
| `O_DIRECT` through an aligned buffer | 0.47, 0.46 | 3.6 to 4.3 |
| The same for unaligned pieces, with buffered ends | 0.61, 0.49 | 4.1 to 4.3 |

The profile had suggested a gain of 15%, but half of that was the virtual machine's first touch of the cache's pages. The real gain is at most
0.13 of an agent's 4.5 s/GB. A piece is forwarded after its write, so each hop would take 4 ms longer, and every late request would read the disk.

## Measurement

`TestDownloadLargerThanMemoryLeavesTheModelResident`: a memory cgroup of 768 MiB, a mapped model of 256 MiB, and a
download of 1 GiB, after which both releases are read in full (measured, ext4).

| Variant | Model resident | Download resident | Peak of the cgroup |
|---|---|---|---|
| Nothing dropped (one run) | 114 MiB | not read | not read |
| **Blocks beyond 128 MiB dropped** (nine runs) | 256 MiB | 128 MiB | 441 to 475 MiB |

The test's first run failed, with 167 MiB of the model resident. The store's share of the cache was not the cause. The run
used the race detector, and a read-back on 32 workers reproduces the overflow: the page cache stays at 384 MiB while anonymous
memory reaches 310 to 355 MiB, against 45 MiB without the detector. Under the detector the test now limits its child process
to 8 threads. It keeps its memory limit, and always includes the read-back.
