# The low-rank term

## Problem

A merged LoRA changes every weight by about 10%, so its delta was 0.35 to 0.44 of its size, although the change is a product of two thin factors.
[The first trial](delta-codec.md) factored whole tensors at 20 to 75 MB/s, before their first piece could move. At a ratio of 0.15, one uplink needs 830 MB/s.

## Design

| Choice | Reason | Alternative |
|---|---|---|
| Factors per piece | Pieces stay independent, and nothing precedes the first one | Per matrix: a further content, which must reach each server before its pieces. Not built; the last table shows what it could gain. |
| One step of subspace iteration, from 16 sampled rows | Three passes over the matrix for 16 components, and no SVD | A second step: 4% smaller, 20% slower |
| Blocks of 16 components, subtracted from an explicit residual | The rank need not be known, and float32 needs no reorthogonalization | |
| float32 factors of 12 significant bits | Products are exact, so fused and unfused sums agree, and encoder and decoder share one kernel | int16: a second kernel, for under a tenth of the decoder's time |
| Factors as fp32 differences from 1.5 × 2²³ | The existing coder and its tables serve | New tables |
| A model of the time selects the rank | A sample then predicts the rollout's size | A clock: sizes would depend on the machine's load |

## Sizes

Measured, with 1 MiB pieces. The speech model's tensors (2.7 MB, width 1,024) and the text model's (width 256) are briefly trained.

| Rank limit, iterations | Speech: light | LoRA 16 | Heavy | Checkpoint | Text: LoRA | Light | int8 light | Generated LoRA |
|---|---|---|---|---|---|---|---|---|
| No term | 0.283 | 0.354 | 0.392 | 0.076 | 0.419 | 0.298 | 0.240 | 0.445 |
| 16, 1 | 0.196 | 0.070 | 0.352 | 0.076 | 0.155 | 0.261 | 0.226 | 0.108 |
| 16, 2 | 0.189 | 0.067 | 0.345 | 0.074 | 0.141 | 0.254 | 0.220 | 0.105 |
| 32, 1 | 0.182 | 0.070 | 0.335 | 0.076 | 0.145 | 0.248 | 0.226 | 0.106 |
| 64, 1 | 0.179 | 0.070 | 0.319 | 0.076 | 0.145 | 0.243 | 0.226 | 0.106 |
| 128, 2 | 0.172 | 0.067 | 0.306 | 0.074 | 0.141 | 0.235 | 0.221 | 0.105 |
| **As shipped, on four cores** | 0.188 | 0.069 | 0.319 | 0.076 | 0.155 | 0.250 | | |

The first six rows quantize with a step of 3 standard deviations of the residual. Steps of 1.2, 1.7, 2.4 and 3.5 gave 0.186, 0.182, 0.180 and 0.179 for the light fine-tune,
and 0.069, 0.068, 0.069 and 0.071 for the LoRA, whose residual is only rounding. The step is 2.4. Row and column scales were expected to be necessary, and were never added.

The right factor is repeated in every piece, so wide matrices need large pieces. Measured on a generated change of rank 16 whose weights are truncated, not rounded, which adds about 0.03; no term gives 0.451:

| Columns | 256 KiB | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|---|
| 1,024 | 0.171 | 0.125 | 0.115 | 0.110 |
| 4,096 | 0.320 | 0.166 | 0.133 | 0.116 |
| 8,192 | 0.451 | 0.217 | 0.165 | 0.133 |
| 16,384 | 0.451 | 0.315 | 0.217 | 0.162 |

## Speed

One shared Zen 5 core, each piece with its shortest time, in MB/s. A busy sibling thread takes up to half. The constants of `budget.go` are rounded from the AVX2 rates.

| Speech weights | AVX2 codec: encode / decode | AVX-512 |
|---|---|---|
| LoRA, rank 16 | 447 / 886 | 529 / 851 |
| Light, rank 16 to 32 | 331 / 695 | 385 / 807 |

A pass of 16 components over 1 MiB is 8.4M multiplications, or 0.15 ms at AVX2's peak (computed). The four passes are 15% of the encoder's time; conversions and the entropy coder are the rest.

## Files of unknown format

Any two rows of a change of rank r have a correlation of about 1/√r, so the signs of the change agree or disagree in runs at a distance of one row.
The encoder scores 256 row lengths with population counts, and finds the start of a row where that correlation changes. Inside one matrix, the detected shape gave the sizes of the known one (0.189, 0.077 and 0.337).
A piece that holds several matrices gets one shape for all: the whole speech file took 0.218 instead of 0.188, and the text model's LoRA, whose matrices are 128 to 512 KiB, 0.304 instead of 0.155.
