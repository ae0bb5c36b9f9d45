# What an agent does beyond the relay

The code that this entry describes was [taken out](reverted-speed-work.md).

## Problem

On the idle Zen 3, `fast-racks` took 28 CPU s/GB over all nodes, and [the relay](fast-path.md#the-roofline-of-the-whole-job) 16.6.

Unless stated, figures are measured on 18 cores of a virtual Zen 5 at load averages of 20 to 160, by `fast-racks --uplink-rate 25Gbit` with 2 GB in the 512 KiB pieces of a 4 GB release.
They are **single runs**. The host took cores away at times, and the agents of one binary ranged from 2.2 to 2.9 s/GB, so only consecutive runs compare, and differences under 10% are noise.

## The profile

`perf`, with the kernel, in s/GB of an agent. The second profile had less load: the unchanged hash shows by how much.

| Work | `57610f47` | After | Does the relay do it? |
|---|---|---|---|
| Sending, with the lab's forwarding | about 0.6 | 0.18 | Yes, with a copy |
| Receiving | 0.32 | 0.28 | Yes, into one warm buffer |
| Decrypting | 0.42 | 0.20 | Yes, with GCM |
| Hashing | 0.27 | 0.22 | Yes |
| Copying to the file | 0.16 | 0.09 | Yes |
| Allocating and zeroing its pages | 0.16 | 0.08 | Only `fast-racks-new-pages` |
| Reading, hashing and encrypting cache misses | 0.28 | 0.07 | No |
| Go's scheduler | 0.16 | 0.07 | Little |
| Requests, probes and control writes | 0.13 | 0.06 | No |
| The state machine | 0.09 | 0.06 | No |
| Garbage collection and page faults | 0.13 | 0.05 | No |
| Bookkeeping | about 0.2 | 0.2 | No |

Nothing is reread before the switch, which follows the seal by 2 ms. The start costs about 0.15 s, and was not changed.
We expected page allocation to raise the roofline. The relay took 9.2, 11.8 and 11.8 s/GB without it, and 8.4, 12.5 and 11.3 with it, so the old figure stands.

## Changes

| Change, alone | Agent, s/GB | Kept |
|---|---|---|
| CTR without a tag for raw pieces | Decrypting fell from 0.42 to 0.29 at equal load | Yes |
| `vmsplice` from huge pages, with receipts | 1.86 to 1.75; sending fell from 0.15 to 0.07, without the forwarding | Yes |
| The reader stores raw pieces, for up to half of its time | 1.75 to 1.52; 171 to 150 MiB | Yes |
| The same for 80% of its time | 1.51 and 1.38 to 1.26, while the origin fell nearly as much. One core could limit a connection. | No |
| Requests to a rack peer wait until half of the pipeline is unsent | 1.75 to 1.68 with workers, but 1.52 to 1.56 with inline writes. The second profile includes it. | No |
| Caching only imports | 1.51 and 1.38 to 1.29. Larger racks forward the other pieces. | No |
| `GOGC=400` | 1.36 | No |
| Pieces of 1 MiB | 1.28. Releases above 4.3 GB have them, and moving that threshold would only suit this scenario. | No |

**CTR.** The first form kept GCM on the wire, decrypted only its CTR half, and checked the tag after a hash mismatch. It needed no new protocol, but every sender still computed tags.
Now a mismatch makes the receiver redial and refuse CTR for a minute, which answers [the earlier objection](fast-path.md#encrypting-a-piece-once): a damaged packet blames nobody, and a wrong peer is blamed on its next connection.

**No copy.** Both ends of one connection in a rack, three runs:

| Sender | s/GB |
|---|---|
| `write` | 0.64, 0.71, 0.78 |
| `sendfile` from a memfd | 0.52, 0.57, 0.76 |
| `vmsplice` from small pages | 0.46, 0.64, 0.71 |
| **`vmsplice` from huge pages** | 0.40, 0.42, 0.45 |

`MSG_ZEROCOPY` was not built, since Linux copies such packets on local delivery. With `vmsplice`, a receiver on the same host reads the sender's pages after TCP has acknowledged them, hence the receipts.
A peer could send a receipt early and read what the buffer holds next, so these buffers are outside the heap and never hold plaintext. It has not run on a physical network card.

**Inline writes.** The first form stopped reading during a blocked write, and `TestSlowDiskBoundsMemoryAndDelaysRemoval` failed. Another goroutine now takes over the connection after 20 ms.
The second form (commit `1ddaed5d`) also stored imports inline, and slowed `fast-server`; our one noisy pair of runs had not shown that. Its uplink passed 3 GB/s after 0.9 and 1.2 s instead of 0.4 s,
and it took 1.63 and 1.60 floors against 1.55 and 1.32. We did not trace why. Since `dda7e4e0` workers store all imports. The table above has the second form.

## Result

Three alternating runs on the idle Zen 3. The second commit also has changes to the origin, `publish` and the scheduler.

| Floors | Goal | `57610f47` | `10fd7dcd` |
|---|---|---|---|
| `fast-racks` | 1.15 | 1.31, 1.31, 1.41 | 1.13, 1.16, 1.20 |
| Its CPU s/GB | | 28.2 | 23.0 |
| The same at 25 Gbit | 2.46 | 3.31, 3.21, 3.40 | 3.00, 2.93, 3.01 |
| `fast-server` | 1.15 | 1.20, 1.19, 1.18 | 1.31, 1.25, 1.33 |

Both goals of `fast-racks` are missed. At 25 Gbit only 25.4 of the 32 cores were busy, and that wait was not traced. The relay still uses GCM and copies what it sends, so it is no longer a strict lower bound.

`fast-racks` was not timed again after `dda7e4e0`. `fast-server --size 5GB` was, on the Zen 3 in three rounds, with one change of `759494a2` undone at a time:

| Variant | Floors |
|---|---|
| `57610f47` | 1.26, 1.25, 1.28 |
| `759494a2` | 1.25, 1.46, 1.40 |
| Without inline writes, which one server no longer uses | 1.23, 1.44, 1.40 |
| Without `vmsplice` and huge pages | 1.28, 1.44, 1.42 |
| With 8 upload connections instead of 16 | 1.18, 1.31, 1.28 |

So the remaining regression came from the upload, and `vmsplice` gains no time with one server.

On the busy Zen 5, `faults/fast-racks-killed` took 1.52 and 1.62 floors, after 1.52 and 1.61 without the kills. Simultaneous runs on slower links:

| Scenario | Before | After |
|---|---|---|
| `fast-racks` at 1 Gbit, 600 MB in 1 MiB pieces: floors | 1.12, 1.08, 1.15 | 1.12, 1.10, 1.11 |
| Its agents' MiB | 105, 123, 124 | 111, 122, 119 |
| Its most copies out of a rack | 0.47, 0.49, 0.65 | 0.71, 0.61, 0.78 |
| `service/peak`, 6 servers, 300 MB: added p99 in ms / upload slowdown / floors of the spare capacity | 15.9 / 1.58 / 1.083 | 12.3 / 1.56 / 1.086 |
