# Compressing weights on slow links

## Problem

Only fewer bytes beat the floor. Weights have no repeated strings, so a general compressor gains nothing, but their sign and exponent
bytes are predictable. The codec must also cost nothing on incompressible releases.

## Design and what each part gained

Byte planes with `huff0` from klauspost/compress. Measured with `go test ./internal/codec -bench Codec -cpu 1`, once each on a
shared machine, so treat differences under 30% as noise. `docs/formats/manifest.md` has the ratios on trained weights.

| Step | bf16 encode / decode, MB/s | fp32 encode / decode, MB/s |
|---|---|---|
| Scalar plane loops (`-tags purego`) | 420 / 720 | 420 / 460 |
| SSE2 split and merge, with stride 4 as two rounds of stride 2 | 970 / 1,800 | 1,580 / 2,710 |

SSE2 needs no feature detection, and after it the planes are 7% of the profile, against about 70% in `huff0`. AVX2 could gain little.
At 1 Gbit/s one rack's encoding is about 0.2 core and its decoding 0.1 core (extrapolated), spread over its servers, so tuning stopped there.

**Selecting the mode.** Counting equal pairs in four 256-byte lanes replaces an entropy estimate. It needs no logarithm and has no
small-sample bias, and uniform bytes lie 5.7 standard deviations below the threshold. It costs 1 µs per block, so random data is
rejected at 66 GB/s or more, 2% of the cost of its SHA-256.

**A mode per 128 KiB block, not per piece.** Tensors in ONNX files are unaligned, so the planes' roles change inside a piece.
The effect is still visible: the openWakeWord embedding model encodes to 0.866 in 64 KiB pieces and 0.889 in 1 MiB pieces,
and the 88 MB ISNet to 0.861 and 0.863. Large models have large tensors, so smaller blocks were not worth their tables.

## Fuzzing

`FuzzRoundTrip` once failed with a bare "context deadline exceeded" and no saved input. That is a race in Go's fuzzing engine when a
`-fuzztime` duration ends (golang/go#75804); a count such as `-fuzztime 200000x` avoids it. The log showed a real weakness, though: the target
spent nearly the whole minute minimizing kilobyte inputs. It now takes a short pattern of masks, which it applies to fixed noise.

## Not built

- **Rotating each value by one bit**, to put the whole exponent in one byte. The design study measured a gain of 0.1 to 0.5 points.
  It needs the values' alignment, which the unrotated planes do not.
- **A fractional-bit entropy coder.** Gaussian bf16 already encodes to 0.670, of which 0.5 is the raw mantissa plane.
