# The CPU time and the fixed time of `publish`

## Problem

In `fast-server`, `publish` used 2.66 CPU s/GB: 0.65 for SHA-256, 0.36 for BLAKE3, 0.29 for AES-GCM, 0.28 for copies, 0.19 to read and 0.17 to search for keys. Reading, hashing, encrypting and sending need [about 1.0](fast-path.md#roofline).
BLAKE3 took twice its expected time, which revealed that a source on tmpfs was read again between the last upload and the commit.

All figures are measured on 24 cores of a virtual AMD EPYC with AVX-512, at load averages of 15 to 40, unless a row says otherwise. Lists are alternating runs.

## Each change

`publish --dry-run` reads, searches and hashes, and sends nothing.

| Change | Measurement | Before | After |
|---|---|---|---|
| One read on tmpfs | CPU seconds for a dry run of one file of 3 GB | 5.85, 4.92, 5.11 | 3.86, 3.86, 3.79 |
| A vector filter for the search | The same | 3.86, 3.86, 3.79 | 3.57, 3.60, 3.60 |
| [XXH3 for the fingerprint](fingerprint-hash.md) | The same | 3.57, 3.60, 3.60 | 1.71, 1.81, 1.82 |
| Aligned buffers in huge pages | The same | 1.61, 1.71, 1.81 | 1.55, 1.73, 1.62 |
| | Seconds to hash 2 GB from an uncached virtual disk, now without a copy | 1.14, 1.14, 1.20 | 0.62, 0.67, 0.50 |
| Batches of small files, and parallel `stat` calls and sums | Seconds for a dry run of 100,000 files of 8 kB on tmpfs | 4.49, 4.22, 4.67 | 2.69, 2.77, 3.44 |
| No collection below 32 MiB, with shorter first gaps of a status stream | Median ms of `publish --wait` for 100 kB on loopback, four cores | 116, 114, 141 | 90, 104, 91 |

## Result

`rackswarm-lab run fast-server --size 4GB`. The later version also has the changes to the upload and to the nodes from the same period. Every server's bytes were correct.

| | Before | After |
|---|---|---|
| `publish`, CPU s/GB | 2.53, 2.38, 2.37 | 1.05, 1.03, 0.99 |
| Seconds until the origin has the release | 1.47, 1.20, 1.31 | 0.90, 0.92, 0.92 |
| Floors, in which the machine's load hides any gain | 1.92, 1.36, 1.48 | 1.29, 1.34, 1.76 |

| Seconds, one run each | 1 core | 4 cores | 24 cores |
|---|---|---|---|
| Hashing one file of 3 GB | 1.29 | 0.45 | 0.13 |
| A dry run of 100,000 files | 12.1 | 5.2 | 3.6 |

## One read on tmpfs

A write through a mapping changes no timestamp there. A writer during the publication either still exists at its end, and prevents a read lease, or has raised `IN_CLOSE_WRITE`. Without either check, two cases of `TestWriteThroughAMappingOnTmpfsIsDetected` fail.
Holding a lease throughout was rejected, since it blocks a writer's `open`. Any event, a missing permission or an exhausted limit of inotify brings the second read back.
Files of up to 16 KiB are still read twice, and so is overlayfs, where a mapping keeps only the underlying file open.

## The search

Every marker has at least 15 ASCII bytes. `go test ./internal/format/secretscan -run '^$' -bench Scanner -cpu 1`, in GB/s:

| Filter before the table | Random | Digits | 64-bit token IDs |
|---|---|---|---|
| None | 10.5 to 11.9 | 10.6 to 13.9 | 10.6 to 14.1 |
| `word&0x8080808080808080 == 0` in Go, never committed | 13.0 to 15.3 | 7.3 to 11.1 | 2.8 to 3.0 |
| **12 ASCII bytes, in AVX2** | 41.9 to 45.3 | 10.0 to 13.2 | 8.6 to 12.0 |

The first vector version missed a marker that began just before the offset at which the search resumed. `TestEveryMarkerIsFoundAtEveryOffsetAmongNonASCIIBytes` showed that only once its data had an earlier ASCII run.

## What remains

- The upload starts about 30 ms after `main`, and package initialization takes 10 to 17 ms before that, of which one collection takes 5. Of the 30 ms, 9 build the argument parser, and 15 go to handshakes and the reservation, with a new fleet's first record.
  Comparing a delta base delayed the announcement of 3 GB by 73 ms more (one trace).
- Small files scale only 3.4 times on 24 cores. Page faults and `open` and `close` each take a sixth of the CPU time, and the walk over directories and the layout use one core.
- Parent nodes are 18% of BLAKE3 with AVX2, which hashes 3.0 GB/s here. Our own assembly could save 0.06 s/GB at most (calculated). zeebo/blake3 is 10% faster with AVX2, and a third slower with AVX-512.
