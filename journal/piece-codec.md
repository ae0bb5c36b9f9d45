# Compressing weights on slow links

## Problem

Only fewer bytes beat the floor. Weights have no repeated strings, so a general compressor gains nothing, but their sign and exponent
bytes are predictable. The codec must also cost nothing on incompressible releases.

## Design and what each part gained

Byte planes with `huff0` from klauspost/compress. Measured with `go test ./internal/format/codec -bench Codec -cpu 1`, once each on a
shared machine, so treat differences under 30% as noise.

| Step | bf16 encode / decode, MB/s | fp32 encode / decode, MB/s |
|---|---|---|
| Scalar plane loops (`-tags purego`) | 420 / 720 | 420 / 460 |
| SSE2 split and merge, with stride 4 as two rounds of stride 2 | 970 / 1,800 | 1,580 / 2,710 |

SSE2 needs no feature detection, and after it the planes are 7% of the profile, against about 70% in `huff0`. AVX2 could gain little.
At 1 Gbit/s one rack's encoding is about 0.2 core and its decoding 0.1 core (extrapolated), spread over its servers, so tuning stopped there.
Faster links later needed [another entropy coder](fast-coders.md).

**Selecting the mode.** Counting equal pairs in four 256-byte lanes replaces an entropy estimate. It needs no logarithm and has no
small-sample bias, and uniform bytes lie 5.7 standard deviations below the threshold. It costs 1 µs per block, so random data is
rejected at 66 GB/s or more, 2% of the cost of its SHA-256.

**A mode per 128 KiB block, not per piece.** Tensors in ONNX files are unaligned, so the planes' roles change inside a piece.
The effect is still visible: the openWakeWord embedding model encodes to 0.866 in 64 KiB pieces and 0.889 in 1 MiB pieces,
and the 88 MB ISNet to 0.861 and 0.863. Large models have large tensors, so smaller blocks were not worth their tables.

## Generated and trained weights

`go test ./internal/format/codec -bench Codec -cpu 1 -weights 'DIR/*.onnx'` measures the codec, here with 64 KiB pieces on one core.
The trained models are whole ONNX files, and small: no large speech model and no trained bf16 model was measured.

| Data | Encoded size | Encode, MB/s | Decode, MB/s |
|---|---|---|---|
| Random bytes | 1 (sent raw) | 66,000 | |
| Generated Gaussian bf16 | 0.670 | 970 | 1,800 |
| Generated Gaussian fp16 | 0.844 | 1,110 | 1,770 |
| Generated Gaussian fp32 | 0.835 | 1,580 | 2,710 |
| Trained: ISNet fp16, 88 MB | 0.861 | 1,150 | 1,880 |
| Trained: ISNet uint8, 44 MB | 0.704 | 700 | 1,080 |
| Trained: Silero VAD v6 fp32, 2.3 MB | 0.850 | 800 | 1,770 |
| Trained: openWakeWord embedding fp32, 1.3 MB | 0.866 | 1,110 | 2,340 |

## Fuzzing

`FuzzRoundTrip` once failed with a bare "context deadline exceeded" and no saved input. That is a race in Go's fuzzing engine when a
`-fuzztime` duration ends (golang/go#75804); a count such as `-fuzztime 200000x` avoids it. The log showed a real weakness, though: the target
spent nearly the whole minute minimizing kilobyte inputs. It now takes a short pattern of masks, which it applies to fixed noise.

## Not built

- **Rotating each value by one bit**, to put the whole exponent in one byte. On two small trained speech models it gained 0.1 to 0.5 points (bf16: 0.672 to 0.667, and 0.695 to 0.691).
  It needs the values' alignment, which the unrotated planes do not.
- **A fractional-bit entropy coder.** Gaussian bf16 already encodes to 0.670, of which 0.5 is the raw mantissa plane.
