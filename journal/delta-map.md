# Finding a piece's base

## Problem

A delta needs the base values of the same weights; a shift of four values loses the whole gain. Tensors move when a header grows, when a model
is re-sharded and when its files are renamed. The map must exist before the source is hashed, and the publisher does not hold the base.

## Options

| Option | Result |
|---|---|
| The same path and offset | Right for an edit in place, and wrong after any shift. It is kept as the last rule. |
| Similarity of sampled data | It would read both releases, and fine-tuned weights share no bytes to hash. Not built. |
| Name, type and row shape, from headers | Chosen. It also matches across formats, as from PyTorch to safetensors. |

Names are not unique: two models in one release usually share theirs. Among equal names the most similar path wins, which follows
`asr/1/` to `asr/2/`. Names are not stable either, since ONNX exporters number tensors anew, so the rest are paired by type and shape in order.
A wrong pair costs only an attempt to encode.

Tensors that are adjacent in both releases join into one range, so an ordinary safetensors shard takes one. Building a map for 20,000 tensors took
0.14 s, and for 200,000 in 100 renamed files with equal names 3.7 s (measured, one core). The search is capped at 64 paths per tensor.

## Later: matching by content

Names and parsers failed in ordinary cases. One more ONNX node renumbers `onnx::MatMul_N`, so equal names paired the wrong tensors. A file without a parser lost its delta
when its header grew. And the origin parsed the base at each publication through whole, hashed pieces: 15 to 34% of a CTranslate2 file, under a timeout of 10 s.

The table above dismissed similarity because fine-tuned weights share no bytes. That was wrong: they share their signs. A relative change r flips atan(r)/π of them, which is 6% at r = 0.2.

| Option | Result |
|---|---|
| A parser for HDF5, Flax, TensorRT and the next format | Not built. TensorRT plans are undocumented, and no parser repairs renumbered names. |
| Cross-correlate a sample with the base near its old offset | Not built. It finds small shifts, but no permuted tensors, and reads the base for every attempt. |
| Let each delta list its base ranges, which the origin finds while encoding | Not built. Every server that encodes a piece again would need the search and the index. |
| **Sign fingerprints of the base at regular distances, and a hashed search at every offset of a window** | Chosen. It never reads the base, and reads the source only where the shift changes. |

- A fingerprint takes the top bit of every fourth byte, so it needs no element type. Of the four phases, the one whose other seven bits repeat most holds the signs.
- bf16 and fp16 forms of one model have equal signs. The mean of those seven bits separates them.
- 32,768 anchors locate a change of the shift to a quarter of their spacing on average. With 1,000 changes, that mismatches 0.8% of the bytes (computed).
- The search first ran at 18 MB/s per core, with a cache miss for every offset. A bit set of the used keys in front of the table gave 50 MB/s (measured, loaded machine). It normally ends
  in its first 8 KiB, since a parsed tensor has an anchor at its start, and a small shift leaves the next anchor near its old offset.
- 64 checks and 16 probes come first, so an unshifted or retrained release pays for no search.

Share of the bytes for a light bf16 fine-tune of 2.7 MB of trained speech weights, in pieces of 1 MiB (measured with `publish --dry-run`, before → after).
HDF5, msgpack and ONNX files came from those libraries. The later figures include the low-rank term.

| Format | Same layout | Header 257 bytes longer | 7 more rows | Renumbered | Two tensors swapped |
|---|---|---|---|---|---|
| safetensors | 0.281 → 0.179 | 0.281 → 0.179 | 0.282 → 0.180 | 0.518 → 0.178 | 0.518 → 0.180 |
| ONNX | 0.282 → 0.180 | 0.282 → 0.180 | 0.282 → 0.180 | 0.519 → 0.177 | 0.519 → 0.180 |
| HDF5 | 0.281 → 0.208 | 0.326 → 0.227 | 0.564 → 0.194 | 0.281 → 0.209 | 0.519 → 0.188 |
| msgpack, laid out as by Flax | 0.284 → 0.263 | 0.671 → 0.263 | 0.564 → 0.221 | 0.671 → 0.264 | 0.520 → 0.203 |

Unparsed files gain less because anchors show only where the shift changes, not where a matrix ends, and most of these pieces hold parts of two. That is why a swap, which reveals the boundaries, helps.
Matrices of 32 KiB or more no longer join into one range, since each carries its row length.
