# The path of a piece at 10 and 25 Gbit

## Problem

On fast links a rollout is limited by CPU time. In `fast-racks` an agent used 3.7 CPU s/GB: 1.11 for SHA-256, 0.57 for AES-GCM, 0.22 for copies inside TLS,
0.73 in socket calls, the lab's forwarding included, and 0.19 to write. One goroutine per connection did all of its encryption, again for each receiver.

All figures are measured on 24 cores of a virtual AMD EPYC, at load averages of 8 to 50. They are **single runs** unless a cell lists several. Differences under 15% are noise.

## Roofline

`go test ./test/lab/roofline -bench . -benchtime 3000x`, as root, with 1 MiB pieces. Two runs:

| Operation | CPU s/GB | Rate |
|---|---|---|
| Read from memory; write to memory | 0.30, 0.35; 0.27, 0.19 | |
| AES-GCM encryption; decryption | 0.25, 0.24; 0.33, 0.21 | |
| SHA-256; BLAKE3 | 0.65, 0.61; 0.20, 0.14 | |
| TCP across an uplink of 25 Gbit, both ends | 0.58, 0.52 | 3.0, 3.0 GB/s |
| The same with plain `crypto/tls` | 2.78, 1.54 | 0.6, 1.2 GB/s |
| A minimal relay with BLAKE3: the origin and one server | 2.48, 1.93 | 1.17, 1.15 floors |
| The same with 2 racks of 3, all nodes together | 9.37, 7.38 | 2.46, 1.28 floors |

The relay has no publisher, scheduler, requests or commits, and allocates no pages. The lab's clock and cores also cover `publish` and the origin's receiving side.
The relay alone needs 22 to 28 cores to serve six servers at 25 Gbit, and its time follows the machine's other load.

## The roofline of the whole job

That relay was not comparable with the lab, so it now starts at a publisher, and its origin verifies and stores each piece. It still allocates no pages and encrypts only once, so it is a lower bound.
Three runs on an idle Zen 3 with 32 virtual cores, at `3c34ad1d`:

| Operation | CPU s/GB | Floors at 25 Gbit |
|---|---|---|
| Read; write; AES-GCM; BLAKE3; TCP, both ends | 0.18; 0.23; 0.24; 0.28; 0.55 (medians) | |
| The relay to one server | 4.96, 5.19, 5.23 | 1.08, 1.11, 1.11 |
| The relay to 2 racks of 3 | 15.1, 17.2, 16.6 | 1.90, 2.17, 2.05 |
| `fast-racks --uplink-rate 25Gbit`, after each of those runs | 26.5, 32.0, 28.3 | 3.01, 3.68, 3.24 |

- The roofline forbids half of HTTP's time, 1.7 floors, on this machine. It allows 1.2 rooflines, 2.46 floors, and the product is at 1.6.
- Half of the fourth version's CPU time in `fast-server` is 5.4 s/GB, within 4% of the relay. The product takes 7.9, of which the origin has 3.8.
- The steps of the relay to one server add up to 3.3 s/GB, against 5.2 together. We did not separate shared cores from memory traffic as the cause.

## Encrypting a piece once

| Option | Result |
|---|---|
| Kernel TLS | This kernel has none. |
| More connections | They spread the work, but keep the copies and the encryption for each receiver. |
| Larger records under keys exported from TLS | Not built. It would save the copies, but every hop would still encrypt. |
| AES-GCM with VAES | [Built and removed](payload-cipher.md): we keep to the standard library's ciphers. |
| AES-CTR, with the piece's hash as the only check | Not built: decoders would read unauthenticated input, and a damaged packet would count against an honest peer. |
| **A random key for each piece, sent inside TLS, and the AES-GCM ciphertext beside it** | A cached piece is forwarded with one `writev`. Workers decrypt right before they hash and write. |

The [format](../docs/formats/peer-protocol.md#detached-payloads) is ordinary envelope encryption. It costs up to 16 MiB for plaintext copies, and lets an observer match a payload on two links.
A fleet in which two of six agents and the origin ran `59e263a` finished with every byte correct.

## Each change

| Change | Result | Kept |
|---|---|---|
| Detached payloads, with the next two rows | An agent of `fast-racks`, 2 GB: 3.70 to 3.28 s/GB. The copies of 0.22 left the profile. | Yes |
| `cachestat` before `mincore` | The check left the profile, where it had 0.10 s/GB in an agent and 0.18 in the origin. | Yes |
| No pacing limit of 17 Gbit | Not measured alone: stripes hid the limit. | Yes |
| A report after 6 ms instead of 50, once half of a node's leases have finished | `fast-server` passed 2 GB/s after 0.42 s, against 0.45 and 0.63 s: within the noise. That run included the next row. | Yes, since a window doubles only once per report |
| A receive window of at least 2 ms until the first queue | A wrong guess: in a model, the existing rule also reaches 25 Gbit within 0.1 s. | No |
| A node with a backlog asks for the newest pieces, and requests renew them in the cache | 3.20 to 3.02 s/GB at 10 Gbit, and 2.29 to 2.27 at 25 Gbit with BLAKE3. Floors fell from 1.76 to 1.62, and from 3.87 to 3.38. | [Later, in another form](forwarding.md) |
| 2 MiB of `TCP_NOTSENT_LOWAT`, or 512 KiB of `SO_RCVLOWAT`, on fast connections | 2.75 to 2.64 and 2.65 s/GB. Both at 25 Gbit: 2.15 to 2.27. | No |
| No pacing | 2.75 to 2.53 s/GB, as the machine's load fell | No |
| No mutex around the writes to a file | 2.27 to 2.08 s/GB in `fast-racks`, and 1.94 to 1.81 in `fast-server` | No; [not confirmed](forwarding.md) |

## Result

Alternating runs of `rackswarm-lab run SCENARIO --binary BINARY`. The origin's CPU time includes the upload.

| Scenario | Metric | `59e263a` | These changes | With BLAKE3 too |
|---|---|---|---|---|
| `fast-server` | Floors | 1.50, 1.71, 1.40 | 1.34 | 1.26, 1.24, 1.16 |
| | Agent, s/GB | 1.58, 1.68, 1.71 | 1.44 | 1.17, 1.29, 1.15 |
| | Origin, s/GB | 3.54, 3.77, 3.74 | 3.02 | 2.95, 2.77, 2.85 |
| `fast-racks` | Floors | 1.62, 2.06, 1.65 | 1.53 | 1.24, 1.23, 1.24 |
| | Agent, s/GB | 3.21, 3.94, 3.26 | 2.92 | 1.91, 2.06, 1.97 |
| | Origin, s/GB | 4.69, 4.66, 4.58 | 4.52 | 4.04, 3.92, 4.55 |
| `fast-racks --uplink-rate 25Gbit` | Floors; HTTP took 3.41 | 3.78 | | 2.51, 2.78 |
| `faults/fast-racks-killed` | Floors | | | 1.54, 1.48 |
| `fast-server --size 1GB --storage disk` | Floors; agent, s/GB | 3.88; 3.08 | | 3.39; 2.34 |

The goals of 1.15 floors, half of the CPU time, half of HTTP's time, and 10% for the kills are all missed. The cost of the kills was not traced.

Simultaneous runs of `59e263a` and the new version show no change on slower links:

| Scenario | Before | After |
|---|---|---|
| `long`, 24 servers, 300 MB: floors | 1.112 | 1.113 |
| `service/peak`, one site, 300 MB: added p99 in ms / upload slowdown / floors of the spare capacity | 14.8 / 1.65 / 1.121 | 15.9 / 1.63 / 1.124 |
| `fast-racks` at 1 Gbit, 1 GB: floors | 1.282 | 1.257 |

## What remained

See [forwarding.md](forwarding.md) and [ramp-up.md](ramp-up.md) for the work on these.

- **We expected forwarding to hit the cache.** But its 48 MiB last 40 ms at 10 Gbit. On a saturated machine the imports outran the rack by 0.3 to 1 s, and about 60% of the
  uploads in a rack were read, hashed and encrypted again. That is why encrypting once gained less than its 0.5 s/GB.
- The first 0.4 s of `fast-server` ran at about a third of the link's rate, which alone costs 0.1 floors.
- Stripes rise to 16 while the receiver's own writes are the limit. Ignoring connections that wait for memory did not prevent it.
