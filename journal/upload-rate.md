# The rate of an upload, and the CPU time of `fast-server`

The code that this entry describes was [taken out](reverted-speed-work.md).

## Problem

We believed that the upload ran at 5 GB/s, far ahead of the swarm. On the idle Zen 3, `57610f47` took 2.80, 2.86 and 2.86 s for 8 GB, with 11 cores idle.
That is below the link's 2.99 GB/s, so the rollout ended about 140 ms after the upload.

All figures are measured. Unless Zen 3 is named, they are from 8 or 24 cores of a shared Zen 5, whose host stole up to 28% of the CPU time,
and on which plain TCP reached 0.3 to 0.96 of the link's rate. Lists are alternating runs, and only cells of one row are comparable.

## Each change

`rackswarm-lab run fast-server --size 3GB --set 'release.piece_size="1MiB"'`, while plain TCP reached at least 0.87:

| Change | Upload, s | Active, s |
|---|---|---|
| 12 connections instead of 8, with [both changes to the start](ramp-up.md#the-first-leases) | 0.79, 0.89, 0.88 to 0.70, 0.86, 0.83 | 1.31, 1.31, 1.41 to 1.21, 1.19, 1.26 |
| A plain mutex in the piece store, with 16 connections | 0.62, 0.81, 0.73 to 0.39, 0.40, 0.39 | 1.28, 1.31, 1.30 to **1.46, 1.44, 1.43** |
| With that mutex, from 8 unpaced connections to 16 at 3.75 GB/s | 0.49, 0.46, 0.46 to 0.85, 0.87, 0.82 | 1.57, 1.33, 1.30 to 1.33, 1.26, 1.23 |

**The limit was a lock.** A piece spent 1.9 ms in the origin, of which its passes explain half. The store had an `RWMutex`, which counts the readers that a writer wakes as holders.
So the next writer probably waited until each of them had been scheduled. We had chosen it for 0.4 µs in a benchmark without writers.

**A faster upload made the rollout slower.** At 7.7 GB/s the server lost about as much time as the upload took. We suspect that the saturated cores delay the probes, which then show a queue.
So the origin paces an upload at 1.2 times its own sending rate, with a lower limit. The cost is that a publisher with a 100 Gbit port and a slow swarm gains nothing from the mutex.

## On the idle Zen 3

| `fast-server`, in floors | 8 GB | `57610f47` beside it | 5 GB |
|---|---|---|---|
| `57610f47` | | | 1.26, 1.25, 1.28 |
| `10fd7dcd`: 16 connections, the faster start, and [the agent's changes](agent-cpu.md) | 1.31, 1.25, 1.33 | 1.20, 1.19, 1.18 | |
| `94f0d0ee`: also the mutex and the pacing | 1.39, 1.40, 1.26 | 1.20, 1.21, 1.14 | |
| `759494a2`, which has all of these | | | 1.25, 1.46, 1.40 |
| **That commit with 8 connections** | | | 1.18, 1.31, 1.28 |
| That commit with a lower limit of 2.4 GB/s instead of 3.75 | | | 1.21, 1.31, 1.30 |
| That commit without the faster start of leases | | | 1.22, 1.41, 1.40 |

**The goal of 1.15 floors is missed, and these changes show no gain in this scenario.** Sixteen connections, in commit `b87e6b04`, lost: they also took 7.7, 8.8 and 8.6 CPU s/GB instead of 7.1, 8.1 and 8.0.
We expected a faster upload to free the swarm, but each way of slowing it gained about 0.1 floors. Eight connections with the lower limit were not timed, and neither was the kept variant at 8 GB.

## What failed

- **`vmsplice` in `publish`**, with a `Flush` to confirm that the origin had read a buffer. 2 GB on loopback took 2.81, 3.09 and 2.88 CPU seconds, against 2.82, 2.79 and 2.97.
  The copy left the profile, and `tcp_write_xmit` rose by as much. That run used BBR, whose pacing timers may be the cause. It was never on the main branch.
- **Another BLAKE3.** With AVX2, 1 MiB took 333 µs, zeebo/blake3 0.3.0 took 324 µs, and the chunks alone 271 µs.
- **More stripes for small pieces.** 20,000 files took 2.76 and 3.05 s, against 2.83 and 3.10. It was never on the main branch.
- **Forwarding the upload's ciphertext** was not built again. Reports and leases are each batched for 50 ms, so it needs about 350 MB to keep 25 Gbit/s supplied (calculated).

## Half of the CPU time

The goal of 5.4 s/GB on Zen 3 **is missed**: the product takes 7.1 to 8.1. The lab's own process takes 0.06 s/GB there, so nearly all of the earlier figure was the product's.
One profile of 4 GB on Zen 5, with the kernel, in s/GB:

| Pass | `publish` | Origin | Agent |
|---|---|---|---|
| Read | 0.18 | 0.22 | |
| Search for keys, and fingerprint | 0.11 | | |
| BLAKE3 | 0.22 | 0.22 | 0.30 |
| AES-CTR | 0.27 | 0.17 and 0.21 | 0.31 |
| GMAC | | 0.21 and 0.19 | |
| Send, including the lab's forwarding and the receiver's TCP input | 0.40 | 0.65 | |
| Receive | | 0.30 | 0.39 |
| Write | | 0.22 | 0.41 |
| Everything else | 0.25 | 0.68 | 0.39 |

The 18 passes take 79% of the 6.3 s/GB, and the goal is 69% of the present time. So it needs both that everything else costs nothing,
and that the origin forwards each piece without its second read, GMAC and encryption, which are 10% (extrapolated to Zen 3). [The minimal relay](fast-path.md#the-roofline-of-the-whole-job), at 5.2 s/GB, agrees.

Of the origin's last row, 0.7 CPU seconds per release were the small reads for its delta index, against 0.2 on eight cores. The index now has eight threads, which was not timed alone.

## On a disk

`fast-server --size 2GB --storage disk` took 1.41 s, or 2.2 floors, in one run. The origin and the server each wrote 1.00 copies to the same virtual disk, which is 2.8 GB/s.
Four direct `dd` streams wrote 4 GB in 2.58 s just before, and in 2.03 s just after. So no plain writer that we tried was faster, and 1.15 floors would need 5.4 GB/s.

## Uneven releases

Two files of 1 GB reached one server in 2.0 s on loopback with eight busy cores (one run). With 20,000 more files of 128 B to 32 KiB they took 5.0 to 6.8 s in five runs. **This gap remains.**
A small file cost about 300 µs in the agent, 200 in `publish` and 100 in the origin. Two thirds of the agent's share create, watch, seal and sync the file.
Small files are sent last, so that work does not overlap the large ones.
