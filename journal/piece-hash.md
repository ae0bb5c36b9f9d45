# The piece hash

## Problem

SHA-256 was 41% of an agent's CPU time at 25 Gbit/s, and `publish`, the origin, rereads and delta bases pay it too.

## Options

Measured in GB/s on one core of a shared AMD EPYC with SHA extensions and AVX-512, on 1 MiB in the CPU's cache, three consecutive runs each.
`go test ./internal/format/manifest -run '^$' -bench HashPiece -cpu 1 -count 3` gives the first two rows.

| Function | Rate |
|---|---|
| `SHA256.HashPiece` | 1.67 to 1.70; 1.32 in an earlier run |
| **`BLAKE3.HashPiece`** | 6.77 to 6.80; 4.14 in that run |
| lukechampine.com/blake3, `Sum256`, which starts goroutines | 7.03 to 7.17 |
| zeebo/blake3 | 4.60 to 4.64 |
| The same, limited to AVX2 | 3.28 to 3.34 |
| GMAC, the origin's tag | 7.34 to 8.01 |
| XXH3, which resists no forgery | 90.6 to 90.9 |

Multi-buffer SHA-256 would keep the format, but needs 16 pieces at once in every caller. It was not measured. Nor was arm64, where the SHA-2 instructions may win.

## Choice

Each hash shows its algorithm in its last two bytes, so one manifest can mix both. A version for the whole manifest would have ended all reuse at the upgrade, and `--base` could not have kept the old files.
By itself, BLAKE3 took `fast-racks` from 1.53 floors (one run) to 1.23 or 1.24 (three runs), measured on a busy machine.

## Costs

- Collision resistance is 120 bits instead of 128.
- A file that shares only a small part with a SHA-256 release may lose that reuse once. One that keeps sharing stays at the speed of SHA-256.
- Reconstructing a lost manifest reads the source up to twice as often.

## What remains

The fingerprint of `publish` got [another hash](fingerprint-hash.md) later.
The origin still [copies each piece that it serves](origin-cpu.md).
