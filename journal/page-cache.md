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
`O_DIRECT` was not built: it needs aligned pieces, and makes every piece that is served a disk read.

## Measurement

`TestDownloadLargerThanMemoryLeavesTheModelResident`: a memory cgroup of 768 MiB, a mapped model of 256 MiB, and a
download of 1 GiB, after which both releases are read in full (measured, ext4).

| Variant | Model resident | Download resident | Peak of the cgroup |
|---|---|---|---|
| Nothing dropped (one run) | 114 MiB | not read | not read |
| **Blocks beyond 128 MiB dropped** (nine runs) | 256 MiB | 128 MiB | 441 to 475 MiB |

The test's first run failed, with 167 MiB of the model resident. The store's share of the cache was not the cause. The run
used the race detector, and a read-back on 32 workers reproduces the overflow: the page cache stays at 384 MiB while anonymous
memory reaches 310 to 355 MiB, against 45 MiB without the detector. The test now sets `GOMAXPROCS=2` in its child process,
keeps its limit, and always includes the read-back.
