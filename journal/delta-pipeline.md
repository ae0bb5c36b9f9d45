# The path of a delta at 10 Gbit

The code that this entry describes was [taken out](reverted-speed-work.md).

## Problem

`delta/fast` asks for 0.75 floors for a new bf16 model and 0.45 for its light fine-tune. At `57610f47` an idle Zen 3 with 32 threads took 0.77 and 0.73. **Both goals are still missed.**

Unless a figure names the Zen 3, it is measured with `--size 3GB` on 18 or 24 threads of a shared Zen 5, with AVX-512 disabled, sources generated beforehand, and every byte checked.
The load average was 10 to 146, and the host took up to 27% of the CPU time. The same binary took from 0.68 to 3.9 floors, so counts and profiles say more than times do.

## Timeline

One trace of the fine-tune at `57610f47`, under load:

| Milliseconds | Step |
|---|---|
| 0 to 51 | Reservation and connections |
| To 147 | The source's headers, and the search for holes |
| To 270 | The base's index, which the origin and `publish` each parse |
| To 298 | Map, samples and announcement |
| To 333 | Servers open the draft and their coders |
| To 5,123 | The upload. Servers follow it closely; two thirds of its pieces were deltas, although its link was unshaped. |
| To 5,146 | Sync and commit |

## CPU time

Seconds per GB of the fine-tune, from one profile each, at little stolen time. "Before" already has a raw upload and the spool. The machine was less busy for "after": the same hashing took 8% less.

| Work | `publish` | Origin | Each server |
|---|---|---|---|
| BLAKE3 | 0.41, 0.35 | 0.37, 0.37 | 0.40, 0.37 |
| AES and GMAC | 0.27, 0.21 | 0.86, 0.60 | 0.13, 0.10 |
| Delta coder | | 0.75, 0.55 | 0.57, 0.42 |
| Reads of files | 0.32, 0.25 | 0.41, 0.16 | 0.16, 0.14 |
| Writes | | 0.26, 0.18 | 0.34, 0.22 |
| Sockets, Go's runtime and the rest | 0.96, 0.68 | 2.96, 2.39 | 0.74, 0.50 |
| **Before, after** | 1.96, 1.49 | 5.61, 4.25 | 2.34, 1.75 |

0.6 of the origin's 4.25 lie outside the transfer, mostly in the tensor index and the size report.

## Rooflines

- **All threads.** 9.2 s/GB on 32 threads are 0.36 floors for 6 GB, plus about 0.04 for the start (computed). That does not forbid 0.45, but needs 28 busy threads, and the Zen 3 kept 20 to 23 busy. On 18 threads it is 0.64.
- **One file.** Pieces arrive in the order of the files, and Linux serializes the buffered writes to one. `pwrite` to tmpfs took 0.35 s/GB on the busy machine, of which 0.28 allocate pages; six writers reached 2.2 to 2.3 GB/s.
  The goal needs 3 GB/s. On the quieter machine a write took 0.22 s/GB. It was not measured on the Zen 3.

## Changes

| Cause | Change | Effect by itself |
|---|---|---|
| `SEEK_HOLE` visits every page on tmpfs: 35 ms per GB | `SEEK_DATA` at each MiB, which every refused hole contains | Preparing the source: 76 and 96 ms, then 17 and 20 |
| A busy origin delays its acknowledgements, which passed for a slow link. `publish` then hashed the base and encoded, partly with rANS. | Only unsent data with an open receive window counts | Encoded pieces of an unshaped upload: 20 to 71%, then none. Through 1 Gbit, 1.6 GB took 9.2 and 4.3 s, then 9.4 and 4.4. Through 5 Gbit on 8 busy threads, 2.3 and 2.9 s, then 2.1 and 3.4. |
| The origin read each piece back, and checked its tag | It encodes on arrival while peers follow the upload | 1.45 and 1.43 floors without, 1.03 and 1.04 with, alternating. The upload waits for the encoders: 1.2 to 1.3 s, then 1.4 to 1.5. |
| Leases queue for 250 to 500 ms, and a server's cache spans 50 ms. Nearly every piece for another rack was encoded again. | Evicted deltas go to a circular file of 512 MiB | Where racks relayed throughout, 1,032 pieces came from the spool and 102 from the encoder. Where they began late, 250 and 203, or 255 and 540. Not timed alone. Without relays it wastes 256 MiB and a sixteenth of the deltas in writes. |
| About 110 pieces waited for the file's mutex, which was held two thirds of the time | One goroutine runs the waiting writes (`2ce9ba24`) | 0.55 and 0.71 floors, then 0.55, 0.54 and 0.58: within the noise. Reverted. |
| Threads were woken under the exchange's mutex | They are woken after it | 13 s of waiting in 0.7 s, then 6 s |
| 2% of the pieces probed the smallest delta | The share falls with the rate | 105 probes, then 44 |

## On the idle Zen 3

At 6 GB the gains above did not carry over. Floors for 6 GB, in alternating runs. Each commit also has the other changes of that day.

| Build | New model | Fine-tune | Its upload, seconds |
|---|---|---|---|
| `57610f47` | 0.77, 0.75, 0.81 | 0.67, 0.63, 0.69 | 2.9 to 3.2 |
| `5fc3760d` | 0.78, 0.82, 0.85 | 0.79, 0.79, 0.83 | 3.7 to 3.9 |
| `57610f47` | 0.84, 0.78, 0.79 | 0.82, 0.74, 0.66 | |
| `94f0d0ee`, with shorter locks | 0.91, 0.85, 0.91 | 0.82, 0.75, 0.77 | 3.5 to 3.8 |

The locks were thus a wrong, or incomplete, explanation. Then `759494a2` ran with one change at a time, at 3 GB:

| Build | New model | Fine-tune |
|---|---|---|
| `57610f47` | 0.80, 0.84, 0.82 | 0.96, 0.92, 0.96 |
| `759494a2` | 0.89, 0.99, 0.94 | 0.67, 0.80, 0.78 |
| 8 upload connections, not 16 | 0.81, 0.83, 0.89 | 0.65, 0.76, 0.76 |
| No encoding on arrival | 0.89, 0.92, 0.92 | 0.84, 0.88, 1.02 |
| A mutex in place of the write queue | 0.89, 0.94, 0.90 | 0.72, 0.79, 0.74 |
| The earlier selection | 0.89, 0.93, 0.95 | 0.67, 0.80, 0.77 |
| 32 encoders at the origin, not 16 | 0.86, 0.94, 0.96 | 0.77, 0.76, 0.91 |

Encoding on arrival was suspected of slowing the rollout, but gains, and stays. The 16 connections caused most of the new model's loss. The write queue of `2ce9ba24` gains nothing, and is reverted.

## Selection

With two threads and other processes on the same cores, CPU time crossed 85% in every other interval, and the level wandered between a delta and raw.
The importer now samples Go's run queue, and uses known spare capacity within three intervals.

- **A threshold of 70% alone lost with four threads**: 0.99 and 0.97 floors at 10 Gbit, against 0.83 and 0.66 before. A full link delivers bursts, which look like saturation. Without known spare capacity it is 93%, which gave 0.81 and 0.86.
- **The rest was oscillation**, around a mix that could gain 6% (computed). No raw pieces are added once decoded bytes arrive at 1.25 times the link's rate: 0.82 and 0.82, with 0.52 copies. That is still slower than the one earlier run.

Floors at `5fc3760d`, one run each, as selection / raw. The last two rows had 4 to 19% of stolen time.

| Threads | 1 Gbit, 600 MB: new, fine-tune | 10 Gbit: new | Fine-tune | 25 Gbit: new | Fine-tune |
|---|---|---|---|---|---|
| 2 | 0.74, 0.46 | 1.08 / 1.14 | 1.24 / 1.23 | 2.71 / 2.73 | 3.04 / 4.67 (12% stolen) |
| 4 | 0.74, 0.41 | **1.51 / 1.38** | 1.16 / 1.93 | 2.97 / 3.60 | 2.84 / 4.49 |
| 8 | 0.74, 0.36 | 1.13 / 1.28 | 1.06 / 1.20 | 2.63 / 3.54 | 2.36 / 3.89 |

Raw pieces cannot take less than 1.05 floors, and were not run at 1 Gbit. With the first threshold, four threads at 25 Gbit lost once too: 1.48 / 1.38.

On the busy Zen 5, `delta/full-rate --size 1GB --storage tmpfs` took 0.77 and 0.70 floors, against 0.76 and 0.73 for `57610f47`: the machine was the limit.
`delta/sparse-fast` sent 2.5% at 1.9 GB/s there, without a comparison.

## What failed, or was not built

- **Allocating tmpfs pages outside the inode's lock**, through a mapping. In a test program, one mapping per piece gave 2.1 to 2.5 GB/s at twice the CPU time, and one per file 2.6 to 3.0 at three times.
- **`fallocate` of later files** leaves 0.07 s/GB under the lock, at no extra cost. But a draft's later files may still become links or be taken over, so it was not built. It is the next step.
- **The origin's repeated encodings.** Once the upload is ahead, the scheduler gives each rack different pieces, and asks for the second copies at the end: the origin encoded 15 to 43% of a new model twice, too late for any cache.
  A rack could take the piece that another has just leased, whenever all racks have more to relay than they can. Not built.
- **A spool for plain pieces** would write 0.8 s/GB to save 0.85 (computed).
- **Deltas from `publish` on a fast link** save the sockets what the origin's decoder then costs (computed), and double the reads of the source.
- **Fixed-width symbols** in place of the wavelet tree would save 4% of all CPU time, and need about 0.38 of the bytes (computed). The coders are unchanged.

## With eight upload connections

At `ac33e1d1`, 6 GB on the idle Zen 3 took 0.88, 0.81 and 0.81 floors as a new model, and 0.70 to 0.72 as a fine-tune (measured). Six earlier runs of `57610f47` had medians of 0.78 and 0.68.
So at this size the changes gain nothing, and probably cost a new model about 4%. That loss is not traced.
