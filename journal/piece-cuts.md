# Where to cut files into pieces

## Problem

With cuts at fixed offsets, one more byte in a model file's header shifts every piece, and an urgent fix downloads the whole file.
A fix of 2% of the bytes should cost under 3%, and the time spent finding cuts counts in every rollout.

## Options

- **Fixed** offsets.
- **Content**-defined: a gear hash with normalized chunking, from a quarter of the piece size to four times it. It is kept as
  `cutByContent` in `internal/format/chunking/compare_test.go`.
- **Tensors**: parse the file's layout, cut at selected tensor boundaries, and at fixed steps between them.

Measured with `go test ./internal/format/chunking -bench CutPolicies`: generated bf16 transformers of 100 MB, 64 KiB pieces, files written
by our own encoders in `layouttest`. The smallest matrices are 0.8, 2 and 4.9 pieces in the narrow, medium and wide model.
Cells are the percentage of the file downloaded, as narrow / medium / wide. "Retrain" replaces scattered matrices that add up to at most 2%.

| Layout | Edit | Fixed | Content | Tensors |
|---|---|---|---|---|
| safetensors | Longer header | 100 | 0.07 / 0.08 / 0.08 | 0.18 / 0.07 / 0.03 |
| safetensors | Insert a tensor | 100 | 0.31 / 0.37 / 0.16 | 0.32 / 0.07 / 0.03 |
| safetensors | Remove a tensor | 100 | 0.26 / 0.58 / 0.14 | 0.33 / 0.07 / 0.03 |
| safetensors | Retrain | 3.2 / 2.6 / 2.3 | **5.0 / 3.6** / 2.5 | 2.7 / 2.0 / 1.9 |
| ONNX, CTranslate2 | Insert a tensor | 100 | 0.13 / 0.14 / 0.13 | 0.14 / 0.00 / 0.00 |
| ONNX, CTranslate2 | Retrain | 3.3 / 2.6 / 2.3 | **5.0 / 3.4** / 2.5 | 2.7 / 2.0 / 1.9 |
| PyTorch | Insert a tensor | 100 | 56 / 29 / 11 | **37** / 0.49 / 0.29 |
| PyTorch | Retrain | 3.4 / 2.7 / 2.4 | 5.1 / 3.5 / 2.6 | **3.1** / 2.0 / 1.9 |

| | Fixed | Content | Tensors |
|---|---|---|---|
| Pieces | 1,530 | 1,550 | 1,850 / 1,890 / 1,720 |
| 10th percentile and largest piece, KiB | 64, 64 | 44, 186 | 9 / under 1 / 34, 64 |
| Finding cuts, GB/s on one core | free | 1.1 to 1.4 | 10 to 290 |

Measured on real files: Silero VAD v6 against a re-export of the same tensors (`silero_vad_16k_op15.onnx`, 1.3 MB) reuses
0% / 92% / 96% with 4 KiB pieces and 0% / 63% / 81% with 64 KiB pieces (fixed / content / tensors). The ONNX parser attributes
94 to 99.9% of five real files to tensors, and the cuts add 5% and 8% to the piece count of the two large ones (ISNet).
The other three parsers have read only generated files; the CTranslate2 layout was checked against that project's serializer.

## Choice

Tensor cuts, with fixed offsets for unknown formats. Content-defined cuts were expected to win on generality, but they miss the 3%
target on the most common edit, retraining in place: each changed tensor also costs the pieces that straddle its two ends, and those
are larger than average. They would also double the CPU time of hashing, and make a file's cuts sequential.

What it costs:

- One small parser per format, all fuzzed. A parser's failure only loses reuse.
- Up to a quarter more pieces. The worst measured case is a model whose matrices are exact multiples of the piece size,
  where each bias between two of them becomes a piece of under 1 KiB. Merging it into a neighbor would need pieces above the piece size.
  The two thresholds in `cut.go` were reasoned, not tuned.
- No reuse after an insertion into an unknown format. Content-defined cuts for those files alone are the next step if users ship them.
- PyTorch names members by position, so an insertion rewrites every later member header. No policy reuses the pieces that contain one.

## More formats, and tensor names

`.nemo`, GGUF and ONNX external data were cut at fixed offsets. Measured with the same benchmark on the medium model, as the percentage
of the file downloaded, fixed / tensors. The header edit adds 600 bytes, and the row is added to the first matrix.

| Layout | Longer header | One more row | Insert a tensor | Retrain 2% |
|---|---|---|---|---|
| `.nemo` | 100 / 0.002 | 99.9 / 0.16 | 100 / 0.58 | 2.6 / 2.1 |
| GGUF | 100 / 0.05 | 99.9 / 0.05 | 100 / 0.05 | 2.6 / 2.0 |
| ONNX external data | 0 / 0 | 99.9 / 0.001 | 99.7 / 0.004 | 2.6 / 2.0 |

The parsers were then run on files from the formats' own writers: torch 2.10 (pickle protocols 2, 4 and 5; a whole module, TorchScript, a checkpoint
with optimizer state, one without checksums, and its ONNX exporter), safetensors 0.8, NumPy 2.5, onnx 1.21 (inline and external) and the `gguf` package
(four block types, a custom alignment). Name, type, shape and the SHA-256 of the data matched for all 96 tensors compared.
The `.nemo` file was assembled with `tarfile` around a real checkpoint, not by NeMo. CTranslate2 was not available, so it rests on its serializer's source.

Truncating those files at 200 lengths each found one gap: Go's tar reader reports a clean end for an archive that is cut between members.
The parser now requires the closing block.

**Pickle libraries.** Both Go libraries were read and rejected. `nlpodyssey/gopickle` allocates whatever length an opcode states before it reads,
which ends the process, and indexes past its table on opcode 0xff. `kisielk/og-rek` does not implement BUILD, which every `state_dict` uses.
Ours builds a graph of containers and uncalled constructors in 200 lines.

**Bounds.** One reader that fails after 256 MiB bounds every parser, the standard library's ZIP and tar readers included.
