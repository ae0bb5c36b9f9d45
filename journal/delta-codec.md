# The delta codec

## Problem

A light bf16 fine-tune can be coded in 0.30 of its size against its base. A scalar prototype with four tANS states reached that size, but decoded
about 350 MB/s and encoded 200. A server at 1 Gbit/s must produce 400 MB/s on two cores, and also hash and write it.

## Design

The prototype's model is kept: bins of a quarter of the mean change, Student-t tables, raw low bits. The coder around it is new.

| Choice | Reason |
|---|---|
| rANS with 32-bit lanes, not tANS | One look-up per value in each direction, and no bit reader. The encoder divides with `VDIVPS` and one correction. |
| Bins by arithmetic, not by 64K-entry tables | No cache that a peer can inflate to 120 MB. A conversion to float32 replaces the missing vector `LZCNT`. |
| Raw bits, scales and exceptions in the same stream | One bounds check per group, and no lengths. The stream is a stack, so a block that does not pay is undone by restoring 32 states. |
| One sign-and-magnitude form for all types | int8 is a float without exponent bits, so seven types share ten kernels |
| Ten short passes over 256 values | Each has a portable twin of a few lines, which the fuzzer compares with it. Assembler macros sufficed; no generator. |
| Exceptions in Go | They are 0.4% of the values in a light fine-tune and about 4% in a heavy one (estimated), and need no second implementation |

## Sizes

Measured on a trained transformer of 3.3M parameters, with `go test ./internal/format/deltacodec -bench Delta -base FILE -successor FILE`.

| Step, 64 KiB pieces | Light | Heavy | LoRA | int8 light |
|---|---|---|---|---|
| Prototype | 0.2997 | 0.4867 | 0.4237 | 0.2481 |
| rANS, 32 states, quarter-octave scales, 8 shapes | 0.2997 | 0.4871 | 0.4241 | 0.2432 |
| 4 shapes, with higher thresholds | 0.2999 | 0.4871 | 0.4241 | 0.2419 |
| 16 states instead (dropped: decodes 10 to 18% slower) | 0.2991 | 0.4864 | 0.4234 | 0.2412 |
| **32 states that start with 64 bytes of the piece, and end packed** | 0.2993 | 0.4864 | 0.4235 | 0.2414 |
| The same with 1 MiB pieces | 0.2983 | 0.4854 | 0.4223 | 0.2394 |

A second model, 1,024 wide and trained after the format was frozen, gave 0.3765 where the prototype gives 0.3771. Its fine-tune used the same rate and steps as
"light", but changed the weights by 4.7% instead of 2%. A label such as "light" therefore does not fix the size.

Wrong guesses: biasing the scale by 3% either way, keeping the previous scale when it is close, and other tables for the scales each moved the size by at most 0.0002.
Two weak cases of the prototype became filters in front of the kernels: pruned weights cost half of dense ones, and bf16 stored as fp32 half of bf16's ratio.
"Never larger than plain" would cost a second encoding, so the plain codec runs only if the delta exceeds a lower bound from its 1 KiB sample.

## Speed

One core of an AMD EPYC (Zen 5), 1 MiB pieces of the trained weights. The machine was shared, so each piece counts with its shortest time; a busy sibling thread halves the rates.

| MB/s | Encode | Decode |
|---|---|---|
| Prototype, bf16 light | 131 to 235 | 222 to 279 |
| Portable kernels, bf16 light | 99 | 162 |
| AVX2, bf16 light, with one load and store loop for all types | 704 | 1,005 |
| **AVX2 with a path for 16-bit elements: bf16 light** | 793 | 1,084 |
| The same: bf16 heavy | 697 | 983 |
| The same: int8 light | 402 | 650 |

The portable kernels are slower than the prototype, which had large look-up tables. Without AVX2, two cores therefore cannot keep a 1 Gbit uplink full with a light fine-tune.

**Roofline.** Decoding takes about 125 instructions per 8 values, 80 of them vector arithmetic. Four vector pipes at about 3.5 GHz allow 2.8 GB/s of bf16 (computed).
The symbol pass is 45% of the time and bound by latency: a chain of about 25 dependent steps with an L2 load, of which only four run at once.
Fusing the passes would fill those gaps, but AVX2 has too few registers for it. At this rate decoding costs a server about as much as twice its SHA-256.

`VPGATHERDD` and eight scalar loads were equally fast on AMD Zen 5 (1,002 and 1,005 MB/s). The loads stay, because Intel's microcode against gather data sampling
slows the instruction down; that was not measured here. The arm64 build gives the same bytes under `qemu-aarch64`, at the portable speed: there are no NEON kernels.

## AVX-512

A delta against a late checkpoint is 0.08 of its size, so the hosts limit its rollout, and the codec is their largest cost. The same kernels on 16 lanes were expected to double the rates.
Measured on that delta of a speech model, in MB/s: the median (range) of three alternating runs, with each piece's shortest time on a shared Zen 5 core.

| Kernels | Encode | Decode |
|---|---|---|
| AVX2 | 815 (631 to 832) | 1,216 (1,138 to 1,249) |
| **AVX-512 with `VPGATHERDD`** | 1,007 (973 to 1,012) | 1,414 (1,214 to 1,446) |
| AVX-512 with 16 scalar loads | 971 (964 to 978) | 1,351 (1,233 to 1,410) |

The arithmetic passes did halve, but the table look-ups did not: they were then 52% of decoding and 26% of encoding. The format has 32 states, so wider vectors shorten no chain of dependent steps.

A group uses only 12 tables, which are symmetric, so the slots of the differences from −15 to 15 fit in ten registers. The kernels now search those, and gather only for 32 values among which one lies outside.
Alone on a core, that decodes no faster (1,598 against 1,619 MB/s) and encodes 15% faster, because the chain of dependent steps is as long. It has fewer operations, which counts on a busy server:
with 12 copies on saturated hyperthreads, decoding took 1.19 (1.18 to 1.29) CPU s/GB instead of 1.59 (1.57 to 1.68), and encoding 1.45 (1.45 to 1.47) instead of 1.65 (1.63 to 1.81).
A further large gain needs a format with more states, or one that codes runs of unchanged values. [Fast blocks](fast-coders.md) later avoided the look-ups instead.

## A first trial of a low-rank predictor

[A later design](low-rank.md) was shipped.

Subtracting a low-rank term from the change, before coding, was tried on the 1,024-wide model (2 layers, 25M parameters). Factors are bf16, from a randomized SVD;
the predicted weights were then given to the codec as its base. Sizes are measured.

| Successor | Codec alone | Rank 16: residual + factors | Rank 64 |
|---|---|---|---|
| Full fine-tune | 0.377 | 0.345 + 0.023 | 0.281 + 0.094 |
| Merged LoRA, rank 16 | 0.440 | **0.094 + 0.023** | 0.094 + 0.094 |

The 256-wide model had promised 15% for a full fine-tune; at this width the gain is 2%. For a merged LoRA it is real. A server would then be bound by its two cores at
about 500 MB/s, which is 0.25 floors instead of about 0.48 (extrapolated). It was not built, so no end-to-end figure exists. It needs shapes in the map, the factors as a further
content, an integer matrix product, and an SVD of each tensor before its first piece moves, which ran at 20 to 75 MB/s on three busy threads against the 500 that it must reach.
