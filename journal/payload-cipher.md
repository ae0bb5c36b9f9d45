# The cipher of a payload

## Problem

A byte passed AES-GCM four times from `publish` to a server, at 0.27 to 0.36 CPU s/GB each, and GMAC twice in the origin, at 0.18 each: a third of the origin's profile.
Go 1.26 uses only the 128-bit AES and carry-less multiplication instructions. Zen 3 has 256-bit forms, and newer CPUs 512-bit ones.

## Options

Measured in GB/s on one core of a shared AMD EPYC with AVX-512, on 1 MiB in the CPU's cache, single runs:

| Implementation | Encrypt | Decrypt | GMAC |
|---|---|---|---|
| `crypto/cipher`, GCM | 4.2 | 3.8 | 6.0 |
| Our own GCM, 256 bits | 10.4 | 8.9 | 12.4 |
| The same, 512 bits | 17.3 | 17.8 | 24.2 |
| **`crypto/cipher`, CTR** | 8.1 to 8.7 | The same | |

Each by itself in `fast-server --size 4GB`, in CPU s/GB, three alternating runs on a busy machine. The two pairs start from different commits.

| Change | Origin | `publish` | Agent |
|---|---|---|---|
| Before our own GCM | 2.48, 2.66, 2.80 | 1.72, 1.79, 1.90 | 1.14, 1.12, 1.40 |
| With it | 2.55, 2.30, 2.38 | 1.82, 1.72, 1.93 | 1.05, 1.05, 1.12 |
| Before CTR in uploads | 2.63, 2.98, 2.67 | 1.18, 1.27, 1.19 | |
| With it | 2.71, 2.56, 2.45 | 1.11, 1.08, 0.98 | |

With 8 GB, one profile each, our own GCM took the origin's cipher and GMAC from 0.89 to 0.22 s/GB and its total from 2.81 to 2.29, and the cipher of `publish` from 0.36 to 0.17.
The totals gain less than the kernels, probably because the wait for memory moves to the next pass.

## Choice

**Our own GCM lost, although it was the fastest.** It is in commit `85ac373`, and equalled `crypto/cipher` at every tail length. But a mistake in cipher code need not show in any test,
and nobody else would maintain it. Go's proposal for VAES, golang/go#42726, was still open, and we found neither a newer toolchain nor a library without cgo.

**A raw piece is uploaded with CTR.** The origin compares it with a cryptographic hash that came inside TLS before any other use, so a tag would prove nothing more.
[The two objections](fast-path.md#encrypting-a-piece-once) between peers do not apply: an encoded piece keeps GCM, so no decoder reads unauthenticated input, and a publisher has no reputation to lose.
The cost is that the origin cannot tell a publisher's wrong bytes from the network's, so `publish` retries where it was refused at once.
