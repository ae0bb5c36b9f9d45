# Memory per piece

The latest changes in this entry were [taken out](reverted-speed-work.md).

## Problem

A release of a million pieces cost an origin 1.9 GiB and an agent 460 MiB, and a successor doubled both. The goals are 512 and 256 MiB.
An origin had an object, two map entries and a list for each piece. Both roles held the hashes as a draft, its copies, the built, encoded and parsed manifests, and as keys of several maps.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Where are a draft's hashes? | In its layout, written in place. That becomes the manifest, and only its encoding omits repeated pieces. | Sharing only if no piece repeats: one tied tensor would double the memory. |
| Where is the encoded manifest? | Nowhere. It is streamed to the disk and the digest, and encoded for each peer that asks. | A mapping of the stored file, on paper: truncation raises `SIGBUS`, later damage passes unverified, and resident pages count all the same. |
| The origin's index | Entries of 80 bytes without pointers, an open-addressed table, and 12 bytes for each view | Asking every view at each change, which is slow with 1,000 channels |
| An origin's idle release | It takes its hashes from the entries, and rebuilds its manifest on request. | Reading the file, which loses the repair of a damaged manifest |
| An agent's state | An offset for every 16th extent. What differs from the usual case is in sparse arrays. | |
| An agent's closed release | Its users share one manifest through a weak pointer. Each load still hashes the file. | |

## Results

Measured with `BenchmarkPieceMemory` ([command](../docs/benchmarks.md#memory)) or the same workload under a heap profiler, on a machine with a load average of 25 to 45.
Peak resident MiB at a million pieces of 1 KiB. Each row adds to the one above, and is one run unless it has a range.

| Change | Origin: first, fix, successor | Agent: first, fix, successor |
|---|---|---|
| None (`272002a`) | 1,883, 2,331, 3,495 | 461, 824, 1,013 |
| One copy of the hashes, flat and sparse arrays, a heap limit for the origin | 441, 531, 606 | 192, 307, 375 |
| Shared manifests of closed releases, sampled offsets in delta coders, less headroom for the collector | 407, 409, 523 | 205, 224, 255 |
| No rebuilt manifests of idle releases; two runs | 404–406, 407–412, 508–519 | 202–203, 221–224, 246–248 |
| The draft's manifest as the stored one and as a delta base; two runs | 405–409, 405–408, 486–491 | 203–204, 220–228, 245–249 |

The changes of a row were not measured apart. Figures near 400 and 200 MiB are the soft heap limits: the profiles of a first release showed about 230 MiB live on the origin, and 75 on the agent.
An agent that sends the manifest of 36 MB to a new server then peaked at 254 to 257 MiB.

Three alternating runs at 300,000 pieces, before the last row. The new build includes unrelated changes to the transfers.

| Successor | Before | After |
|---|---|---|
| Time | 22.9–23.7 s | 19.6–21.0 s |
| Origin | 1,000–1,012 MiB, 26.5–28.3 CPU s | 319–329 MiB, 22.2–23.7 CPU s |
| Agent | 337–351 MiB, 17.7–19.8 CPU s | 172–195 MiB, 16.5–17.1 CPU s |
| `publish` | 743–822 MiB | 813–819 MiB |

## A margin for the agent

A successor had 190 MiB live, of which three manifests were 114. Each change acts on another step or process, but they were measured together, in two runs.

| Change | Peak resident MiB of | Before | After | Cost |
|---|---|---|---|---|
| One offset for 16 extents, instead of 8 bytes for each | An agent with a successor | 245–249 | 227 | A binary search and up to 15 additions for a lookup |
| Documents above 16 MiB travel raw; encoding took three buffers | An agent that serves a new one | 255–257 | 205–207 | The manifest is not compressed |
| A soft heap limit of 768 MiB | `publish` of a successor | 1,258–1,282 | 771–800 | None seen |

With `GOMAXPROCS=32` instead of 4, the first two were 260 and 261 before (one run). That was not repeated.

## The time of a new server

It had regressed. For each request, the picker counted all bits of the supplier's set to learn whether that is complete. `Inventory` now does so once for each announcement.
At 120,000 pieces both builds took 7.4 s, which hid the quadratic term. Measured at a million, after one release; the first two rows ran side by side, and the last one later:

| Build | Seconds | The new server's CPU seconds |
|---|---|---|
| `b5bf5c72` | 55.4, 59.0, 58.8 | 54.2, 48.5, 52.6 |
| Before the fix | 72.5, 71.8, 70.6 | 72.7, 70.5, 72.3 |
| After | 54.5, 39.5 | 49.9, 47.5 |

## What failed

- **Unloading a rollback release raised the agent's peak at first.** The delta coder of the active release keeps its base's manifest, so each load made a second copy.
- **Rebuilding on request hid a loop.** To test whether a release exists, the tensor indexer opened each as a delta base, which rebuilt every manifest.
- **One commit had no effect.** It let the catalog take a manifest with repeats, but the caller still deduplicated it. A test that compared pointers found that.

## What remains

An origin needs about 100 bytes for each distinct stored piece, and 20 for each piece of a retained release. So eight unrelated releases of a million pieces need about 1.1 GiB (extrapolated), and only an index on the disk would bound that.
An agent holds 40 bytes for each piece of every local release while it downloads a successor, so a fourth release of a million pieces would exceed 256 MiB (extrapolated).

Default cuts give 1 TB pieces of 4 MiB. With tensor boundaries that is 239,000 to 358,000 of them, and up to 392,000 just below the next doubling (`TestDefaultCutsOfLargeModelsStayFarBelowThePieceLimit`).

## Many files

With 240,000 files of 1,500 bytes, an agent peaked at 427 MiB during a fix. In a heap profile at 100,000 files, 34 of 146 MB were the paths of the files from which the fix copies, which every measurement of the disk's usage held in a set.
That set now has their 64-bit hashes, and the peak is 355 MiB (measured, one run each).
