# Sparse training steps

## Problem

A training loop changes 1 to 2% of the weights in each step, scattered over every piece. When a step replaced 2% of the bf16 weights, the dense codec sent 0.28 of the release, at 0.5 GB/s per core.

## Choice

A block can be a [list of its changed elements](../docs/formats/delta-encoding.md). The same step takes 0.024, at 3.5 GB/s per core. The encoding's revision rises, so older nodes get plain pieces.

| Share of bytes with 2% changed, before and after | bf16 | fp32 | int8 | fp8 |
|---|---|---|---|---|
| Small steps | 0.026, 0.013 | 0.016, 0.007 | 0.035, 0.026 | 0.047, 0.026 |
| New values | 0.278, 0.024 | 0.635, 0.022 | 0.204, 0.039 | 0.163, 0.037 |

New 8-bit values cannot reach 3%: that allows 12 bits per change, and the position takes 7.1.
The new values themselves have an entropy of 7.4 bits in int8 and 6.6 in fp8 (measured on 64 MiB), so a coder of independent values needs 3.59% and 3.37%.
The block takes 3.92% and 3.69%. A second kind of sparse block could save at most a twelfth of that, and was not built.

A model that had not written the decoder checked its bounds, and fuzzed it with 150,000 inputs, without a finding.
Two codes read at most 20 bytes beyond the last checked position, the padding has 32, and each iteration consumes an element.

## Results

Measured once each on a busy machine, before BLAKE3, with every byte checked.

| Scenario | Share of the release into a site or rack | Time |
|---|---|---|
| `delta/sparse`: four steps of 60 MB to 18 servers | 0.018, 0.028, 0.018, 0.030; the last just misses its limit for a rack | |
| `delta/sparse-missed`: a server misses steps, or a step is superseded | Up to 0.039 | |
| `delta/sparse-fast --size 3GB` | 0.024 | 1.66 s, or 1.8 GB/s against a target of 2 |

In the last run the origin used 6 cores, and each agent 2.3. With BLAKE3 and 6 GB on a quieter machine it took 1.89 s, or 3.2 GB/s. No release of 60 GB was run.
