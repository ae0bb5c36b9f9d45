# The origin's CPU time

## Problem

In `fast-server` the origin used 2.8 to 3.3 CPU s/GB, against a [roofline](fast-path.md#roofline) of about 1.2 for receiving, decrypting, hashing, writing and sending. The goal was 1.4, **which is missed**.
All figures are measured on 24 cores of a virtual AMD EPYC with AVX-512, at load averages of 12 to 49. Lists are alternating runs. Differences under 10% are noise.

| One profile each, in CPU s/GB | Before | After |
|---|---|---|
| Receive and decrypt | 0.63 | 0.37 |
| Hash | 0.19 | 0.18 |
| Tag and write | 0.38 | 0.21 |
| Read and check the tag | 0.42 | 0.27 |
| Encrypt | 0.30 | 0.27 |
| Send. About half is the lab's forwarding and shaping, and the agent's TCP input, which run in the sender's system calls. | 0.92 | 0.89 |
| The rest: the runtime, and the release's index for deltas | 0.44 | 0.32 |
| Total | 3.28 | 2.51 |

The roofline has no second read or encryption, and counts 0.55 for both ends of the uplink. The first three rows and sending alone exceed the goal.

## Each change

| Change | Its own gain | Kept |
|---|---|---|
| Detached payloads in uploads, encrypted straight from the reader's window | 2 GB on loopback. Origin: 2.76, 2.59, 2.53 to 2.35, 2.42, 2.26 s/GB. `publish`: 3.75, 3.44, 3.41 to 2.60, 2.51, 2.48, but that includes one read fewer of the source, a faster scan and the flat index; its sender's profile fell from 0.93 to 0.69. One pair of `fast-server` showed no difference. | Yes |
| [CTR for raw pieces](payload-cipher.md) | About 0.2 s/GB in the origin, and 0.15 in `publish` | Yes |
| [Our own AES-GCM](payload-cipher.md) | 0.2 to 0.5 s/GB in the origin | No |
| XXH3 instead of GMAC as the tag of a stored piece | From the profile only: 0.35 to 0.06 s/GB | No: it resists no forgery, which P2 requires. Commit `ce7caedb` holds it. |
| Eight packs at once instead of four | 2 GB to tmpfs with 4 KiB pages, where allocation is slow: 0.85, 0.97, 0.91 to 0.64, 0.65, 0.57 s. On ext4 none: 0.92, 0.99, 0.98 to 0.90, 1.06, 1.06 s. | Yes |
| The status is compared at most every 5 ms, not after each piece | It had 0.02 to 0.05 s/GB of the profile. Not timed alone. | Yes |
| Reads share the store's lock, and small ones make no `os.File` | `BenchmarkConcurrentReads` on four cores: 1.7, 1.8, 2.4 to 1.3, 1.4, 1.3 µs | Yes |
| A view keeps the set of its held pieces, which each delta sample had rebuilt under the lock | The same benchmark, 60,000 pieces: 356, 287, 404 to 2.3, 2.5, 2.1 µs | Yes |
| 2 MiB of `TCP_NOTSENT_LOWAT` in `publish` | 2.21, 2.66, 2.33 to 2.22, 2.42, 2.34 s/GB | No |

The tag is no MAC any more. Whoever can write a pack might craft a change that the origin serves, but could also read its credentials and serve anything. Receivers check the hash.

## Forwarding the upload's ciphertext

We expected the largest gain from sending the very ciphertext that had arrived, without a read, a tag check or an encryption. The lab's upload runs at 5 GB/s and outruns the swarm,
so the experiment in commit `fc012af` can also make it wait for the swarm. It ran with our own GCM, on 8 GB:

| Variant | Origin, s/GB | Its peak, MiB | Upload, s | Floors |
|---|---|---|---|---|
| **Read and encrypt again** | 2.12, 2.18, 2.25 | 385 to 397 | 1.5 to 1.6 | 1.23, 1.53, 1.42 |
| Forward, with the upload at most 256 MiB ahead | 2.19, 2.01, 2.06 | 598 to 608 | 2.8 to 3.0 | 1.45, 1.27, 1.18 |
| Forward while 256 MiB suffice, without waiting | 2.11 | 599 | 1.5 | 1.20 |

Loading pieces left the profile, where it had 0.36 s/GB. But receiving rose from 0.69 to 1.02 in that run, probably since a piece no longer stayed in one reused buffer in the core's cache, and `publish` rose by 0.14.
With the standard library the saved encryption is 0.2 dearer, but the upload would need GCM instead of CTR at both ends, which costs more than that (extrapolated).

## Wrong guesses

- **One goroutine per connection is no limit.** Eight of them received 5 to 6 GB/s, and handing a piece to a worker would move it between caches.
- **The start and the end were short already.** In one run the origin opened the draft 18 ms after the reservation, and the upload was durable 41 ms after the last hash.

## Result

These runs also include the concurrent changes to `publish`, the exchange and the scheduler.

| `rackswarm-lab run fast-server` | Before | After |
|---|---|---|
| Origin, s/GB | 2.96, 3.13, 3.04 | 2.41, 2.52, 2.50 |
| `publish`, s/GB | 2.43, 2.57, 2.51 | 1.04, 1.09, 1.08 |
| Upload, s | 2.36, 2.57, 2.77 | 1.77, 2.09, 2.28 |
| Floors | 1.20, 1.23, 1.38 | 1.13, 1.14, 1.20 |
| With `--size 2GB --storage disk`, one run: origin, s/GB; floors | 3.62; 2.87 | 3.03; 2.58 |

| Upload alone | Before | After |
|---|---|---|
| 50,000 files of 2 kB: the origin's CPU s | 2.25, 2.29, 2.17 | 1.78, 1.80, 1.79 |
| 100 MB through a proxy of 200 Mbit/s and 80 ms, in s | 4.35, 4.35, 4.35 | 4.35, 4.34, 4.35 |
| 100 kB through it, in ms; the new response to `Join` overlaps `AddHashes` | 335, 339, 336 | 341, 337, 343 |
