# Coders for 10 Gbit links

## Problem

A light bf16 fine-tune in 0.45 floors of a 10 Gbit link is 2.7 GB/s of output. With AVX2, one core encoded a [delta](delta-codec.md) at 0.4 GB/s and decoded it at 0.9;
[plain pieces](piece-codec.md) ran at 1.1 and 2.2. Both coders spend most of their time on one dependent table look-up per value, which wider vectors do not shorten.

## Design

**One entropy coder without look-ups.** The bits of a Huffman code are stored by tree node, as a wavelet tree. A node is a partition or a merge of bytes by a bitmap,
which takes two shuffles per 16 bytes. The encoder tests membership in a 256-bit set with three more, so it never maps bytes to codes.
The tree comes from a sample of 1,024 bytes, and one raw leaf holds whatever the sample missed, so there is no full histogram.

**The same bins, without contexts.** A fast block keeps the bins of the difference block, but two to four times as wide, and one Huffman code replaces the 44 tables.
Everything fits in 16-bit lanes. `PEXT` and `PDEP` move the raw bits of four values at once. Exceptions are values with more raw bits, so none leaves the vector code.

Rice codes and fixed-width packing were considered and not built. By a count of instructions a unary stream costs as much per bit as a merge, and it would not serve the byte planes.

## Results

All figures are measured on one hyperthread of a busy AMD Zen 5, with 1 MiB pieces; single runs vary by 30%.

```sh
export GODEBUG=cpu.avx512vbmi2=off    # the AVX2 kernels
go test ./internal/format/deltacodec -run '^$' -bench Delta/bf16/light/1024 -cpu 1 -fast    # without -fast: rANS
go test ./internal/format/codec -run '^$' -bench Codec/bf16/1024 -cpu 1                     # -version 1: huff0
```

| MB/s: median (range) of three alternating runs | Size | Encode | Decode |
|---|---|---|---|
| Light fine-tune, rANS with its test for a low-rank term, AVX2 | 0.301 | 359 (271 to 391) | 933 (543 to 966) |
| **Fast blocks, AVX2** | 0.311 | 1,645 (1,173 to 1,698) | 2,189 (1,538 to 2,601) |
| Fast blocks, AVX-512 | 0.311 | 2,040 (1,546 to 2,145) | 2,702 (2,168 to 3,346) |
| New bf16 model, huff0 | 0.670 | 1,069 (1,040 to 1,074) | 2,193 (2,109 to 2,274) |
| **Wavelet tree, AVX2** | 0.671 | 2,870 (2,624 to 2,997) | 5,454 (4,843 to 6,024) |
| Wavelet tree, AVX-512 | 0.671 | 3,858 (3,269 to 4,244) | 7,791 (6,025 to 9,781) |

With each piece's shortest time, fast blocks reach 1.9 to 2.2 GB/s and 2.5 to 3.3 with AVX2. Random bytes are still rejected at more than 60 GB/s.

| Successor; rates from one AVX2 run | rANS with a low-rank term | rANS | Fast | Encode, MB/s | Decode, MB/s |
|---|---|---|---|---|---|
| Generated bf16, heavy | | 0.486 | 0.501 | 1,830 | 2,870 |
| Generated bf16, checkpoint | | 0.088 | 0.114 | 1,810 | 2,790 |
| Generated fp16, light | | 0.487 | 0.498 | 1,420 | 1,920 |
| Generated fp32, light | | 0.650 | 0.656 | 1,680 | 2,570 |
| Trained text model, light | 0.250 | 0.298 | 0.308 | 1,810 | 3,050 |
| The same, heavy | 0.456 | 0.485 | 0.501 | 1,580 | 2,420 |
| The same, light, int8 | 0.240 | 0.240 | 0.259 | 2,620 | 3,970 |
| Trained speech model, light | 0.188 | 0.283 | 0.293 | 1,720 | 2,380 |
| The same, merged LoRA | 0.069 | 0.354 | 0.365 | 2,450 | 3,640 |
| The same, against its checkpoint at 95% | 0.076 | 0.076 | 0.100 | 1,200 | 1,480 |

Both delta coders stay, and [each path selects one](encoding-selection.md). A Huffman code has at least one bit per value, so a checkpoint grows by 30%, and on slow links the low-rank term saves far more than time.
A fast block also sends the low half of every fp32 value without its base, and codes fp8 without its exponent as a context.

## What each step gained

Medians of three alternating runs, encode / decode in MB/s. Deltas use each piece's shortest time.

| Step | Before | After |
|---|---|---|
| bf16 exponents in byte lanes, exceptions in their own pass, no partition above two leaves, and a sample in place of the search for sparse blocks (measured only together) | 1,831 / 2,588 | 2,190 / 3,508 |
| `VPCOMPRESSB` and `VPEXPANDB` | 2,116 / 3,444 | 2,913 / 4,610 |
| Unparsed files: reuse the detected type until a block grows | 867 / 4,356 | 2,585 / 4,573 |
| fp32: split the halves in vectors, not in 64-bit integers | 1,360 / 1,849 | 2,446 / 4,021 |
| int8: the same for the subtraction | 2,110 / 3,087 | 3,180 / 5,567 |

## Wrong guesses and limits

- **The tree would replace huff0.** It costs time per bit and a header per symbol: trained int8 weights took 0.941 instead of 0.929, at about the same speed (`f3a174e`).
  Planes above 4 bits per byte keep huff0, so new fp16 and int8 models gain nothing.
- **Finer bins would be smaller.** With widths up to 0.35, 0.5, 0.7, 1 and 1.4 mean changes, the light fine-tune takes 0.319, 0.313, 0.311, 0.311 and 0.311, and the heavy one 0.499, 0.498, 0.499, 0.501 and 0.504.
  Large weights have a last place wider than a fine bin, and one code then mixes several distributions. The width is 1.
- **Without vector kernels the tree is slower** than huff0, at 300 / 420 MB/s against 750 / 1,060. Such a node, which includes arm64, encodes with huff0, but decodes its peers' trees at that rate.
  Portable fast blocks run at 130 / 190 MB/s, and rANS at 80 / 140. AMD processors before Zen 3 use portable code in place of their slow `PEXT`; none was measured.

## Roofline

Decoding 16 bf16 values takes about 135 instructions: 45 for the merges, 45 for the bins and 42 for the raw bits (counted). At 4 per cycle and 3.5 GHz that allows 3.3 GB/s, which the shortest times reach.
Each of the three is a quarter of the profile, so no further change to one of them gains much.

The coders alone do not meet the goals of `delta/fast`. Three runs on the busy machine, at `2cd3a5a` and `3ee7523c`, took 0.92 to 1.06 floors for the new model and 1.00 to 1.13 for the fine-tune.
In a profile of the last, the fast coders were 11% of the nodes' CPU time and the rANS coder 3%, against 53% for the kernel, 10% for BLAKE3 and 6% for AES.
