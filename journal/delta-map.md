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
