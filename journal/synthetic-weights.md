# Generated fine-tunes

## Problem

Deltas must be measured on releases of several GB. The trained pairs at hand have 3.3M parameters, and the generator's weights were independent
values of one scale, with no successor.

## Model

A matrix is normal noise with log-normal scales per matrix, row and column. Each stage of training multiplies it by a slope and adds more such noise.
The spreads were measured on the trained transformer, and the noise was adjusted to match its coded size in bf16, so the first row below is a fit and
the others are the check. A row depends only on its seed and number, so any part can be written on any core, and stages can be chained.

Encoded size over raw size with the [scalar prototype](delta-codec.md) of the delta codec, on 50 MB in 64 KiB pieces (measured), generated / trained:

| | Light | Heavy | Continued | Retrained |
|---|---|---|---|---|
| bf16 | 0.302 / 0.300 | 0.487 / 0.487 | 0.549 / 0.550 | 0.672 / 0.672 |
| fp16 | 0.488 / 0.483 | 0.675 / 0.673 | 0.737 / 0.737 | 0.847 |
| fp32 | 0.651 / 0.643 | 0.744 / 0.743 | 0.775 / 0.775 | 0.836 |
| int8, scaled per row | 0.222 / 0.248 | 0.563 / 0.596 | 0.689 / 0.715 | 0.904 |
| int8, scaled per 256 values | 0.245 / 0.248 | 0.595 / 0.596 | 0.720 / 0.715 | 0.930 |

The trained figures for bf16 light and heavy and for int8 light were measured again with the generated ones; the others were measured once, when the model was fitted.
Scaling int8 per row made it too easy, because a longer row has a larger maximum and so a coarser step. The generator scales per 256 values,
the trained model's row length.

The values are independent given their scales, so a predictor that uses low rank gains nothing on them.

## Checkpoints and merged LoRA

Two later stages were fitted to a speech model of width 1,024, in which a heavy fine-tune's final weights cost 0.085 against its checkpoint at 95%, and a merged LoRA of rank 16 cost 0.437 without a low-rank term.
`checkpoint` is independent noise of 0.1% on the unrounded weights, and costs 0.088. `lora` adds a product of two normal factors to the weights as stored, and costs 0.444 (both measured, 8 MiB of bf16).
Its 16 singular values are nearly equal, where a trained adapter has a few large ones, so its factors are the more expensive case.
