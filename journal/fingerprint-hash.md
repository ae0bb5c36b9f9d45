# The hash of a fingerprint

## Problem

A [fingerprint](../docs/formats/manifest.md#fingerprints) lets a name recognize its files after their manifest is gone. Its SHA-256 was 25% of the CPU time of `publish` in `fast-server`: 0.65 s/GB (measured, one profile).

## Options

| Option | Result |
|---|---|
| Derive it from the piece hashes, or share their BLAKE3 trees | Not built. Pieces start at tensor boundaries, and each has its own chunk counter, so no node of the tree is independent of the cuts. |
| Compute it only when a name is repeated | Not built. The first publication's value is needed then, and its files may be gone. The [search for lost cuts](bugs/earlier-name-refused-its-files.md) refuses some valid sources. |
| SHA-256 in 16 lanes | Not built. It needs AVX-512 to beat the SHA extensions. |
| A second BLAKE3 | 0.15 s/GB, or 0.33 with AVX2 (from its measured rates) |
| CRC-32C | It is [constant for data that ends in its own checksum](bugs/name-accepted-other-content.md). |
| **128-bit XXH3 of each range** | 0.02 s/GB in a profile of that scenario. Its multiplications leave no such constant. |

By itself, it took a dry run of 3 GB from 3.57, 3.60 and 3.60 CPU seconds to 1.71, 1.81 and 1.82 (measured, alternating runs).

## Costs

- Two ranges with equal XXH3 can be constructed. A sum of 64-bit terms did not resist forgery either, and servers never use it. SHA-256 still binds each range's hash to its offset.
  A name is therefore [also bound to a tree digest](bugs/name-accepted-constructed-files.md), which costs the second BLAKE3.
- A release and its name carry the algorithm. A repeated name is hashed as it was bound, and `--base` continues the algorithm of its base, so only those publications still pay for SHA-256.
  If the name and the base differ in their algorithms, the origin reads the kept files, at one round trip each.
- Two attempts or histories that published one name under different algorithms are compared by their manifests.

## Checks

`TestContentHashMatchesItsSpecification` has values from other implementations, and `TestNameAcceptsOnlyItsFilesUnderEachFingerprintAlgorithm` covers the names.
In one run with real processes, `59e263a` published two names with pieces of 7,001 bytes, and the upgraded fleet then published 20 more releases. Each old name accepted its files with other cuts and refused other files, one of them through a new `--base`. That last case has no automated test.
