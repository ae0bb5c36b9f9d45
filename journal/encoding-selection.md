# Selecting an encoding for each path

The latest changes in this entry were [taken out](reverted-speed-work.md).

## Problem

Pieces always travelled in their smallest form. At 10 Gbit/s the coders were slower than the link, so a light fine-tune took longer than a whole new model.

Figures are measured with `rackswarm-lab run delta/fast --size 3900MB` and every byte checked, on 24 cores of a shared machine at load averages of 20 to 50, with the sources generated beforehand.
Each number is one run, and most comparisons have fewer than three. Differences under 15% are noise.

[delta-pipeline.md](delta-pipeline.md) has the later changes to the importer's rule, and the spool.

## Where the time went

One profile and several traces of the fine-tune:

| Cause | Cost | Change |
|---|---|---|
| The smallest delta | 2.2 CPU s/GB at the origin, 1.2 at each server | [Fast coders](fast-coders.md), selected as below |
| A rack relays a piece after its cache has lost it | 0.4 to 0.7 s/GB at each server | Cheaper with the fast coder, but not removed |
| Whole-piece samples of the only candidate base | 50 to 70 ms before the announcement | Skipped if short samples show a gain: 6 to 10 ms |
| 256 samples for the size report | A burst of about 0.7 CPU s at the origin (computed) | 64 samples up to 8,192 pieces; not timed alone |
| Two uses of the exchange's mutex per decoded piece | 4 s of waiting in 1.5 s, over all goroutines | Removed; not timed alone |
| The [lab's memory reserve](lab.md) | The last 2 GB were slow | Corrected |

## Design

A path is limited by its link or by a host. Package `effort` keeps a mean level between smallest, fast and raw, and measures the bytes and the coding time of each.
Every 50 ms it steps towards whatever relieves the current limit, so a mix of two levels fills both. A sparse delta costs less CPU time than the bytes it saves, and so never becomes raw.

- **The sender is the limit** if a connection's socket runs empty while requests wait for an encoder. A capped link has no such backlog.
- **The importer is the limit** if its process uses 85% of its cores. It knows its link's rate from earlier imports, and starts at the fast level on a fast link.
- **The piece's index decides which pieces are simplified**, so two paths can share an encoding. A cached smaller frame is always preferred.
- **The upload** keeps its rule, the link's rate as measured by its writes, with a threshold for the fast coders. The origin caches those encodings for the swarm; that gain was not timed.

## Results

Floors, and in parentheses the copies into a rack:

| Uplink, agent threads | Build | New model | Fine-tune |
|---|---|---|---|
| 10 Gbit, 8 | `272002a` | 0.85, 0.87 | 1.00, 1.32 |
| | Selection, with the other changes of that day | 0.81, 0.79, 0.83, 0.79, 0.81, 0.82 | 0.56, 0.56, 0.57, 0.65, 0.61, 0.58 (0.31 to 0.33) |
| 25 Gbit, 8 | Raw | 1.59 | 1.85 |
| | Selection | 1.58 | 1.40 (0.31) |
| 25 Gbit, 2 | Raw | 2.30, 2.21, 2.15 | 2.13, 2.06, 2.09 |
| | Selection that ignores the link's known rate | 2.08, 1.80 | 2.62 (0.32), 2.48 (0.42) |
| | Selection | 2.04, 1.88 | 2.57 (0.84), 2.11 (0.82) |
| 10 Gbit, 2 | Selection; raw cannot be below 1.05 | 0.85 | 1.14 (0.86) |
| 1 Gbit, 2 | `272002a`, 1 GB | 0.75 | 0.36 (0.301); an adapter 0.47 (0.414) |
| | Selection, 1.5 GB; the adapter 1 GB | 0.72 | 0.33 (0.302); an adapter 0.45 (0.412) |
| 100 Mbit, 200 MB | Raw | 1.07 | 1.07 |
| | `272002a` | 0.721 | 0.339 (0.304) |
| | Selection, 8 and 2 threads | 0.722, 0.730 | 0.332, 0.335 (0.304) |

The goals of 0.75 and 0.45 floors are missed. With two threads, a dense delta at best equals raw pieces, and one run lost 23%.
On a quiet AMD Zen 3 with 32 threads, `9932aa7b` took 0.76 and 0.68 floors for 6 GB, against 0.90 and 1.11 for `59e263a`. The origin used 5.1 CPU s/GB there, each server 2.3, and `publish` about 2 in another scenario. That alone takes about 0.46 floors on those threads (computed).

## Decoding once per rack

In commit `581e244b` the importer caches the decoded piece, and its peers request that. One rack of four servers with four threads each, at 10 Gbit:

| Inside the rack | New model, floors | Fine-tune, floors | Its CPU seconds per server |
|---|---|---|---|
| **The form that was imported** | 0.80, 0.81, 0.81 | 0.82, 0.86, 0.73 | 6.4, 6.3, 5.9 |
| Raw | 0.82, 0.89 | 0.83, 0.90 | 6.6, 7.2 |

Sending and receiving the added bytes costs as much as the fast decoder, and the rack carries three times the traffic. It is reverted.

## Failures and wrong guesses

- **An earlier feedback rule**, commit `171ca2b`, shifted almost nothing: 7.8 and 6.0 floors against 4.4 and 4.0 for raw, with 1.5 GB at 25 Gbit and two threads. The cause was not found.
- **A writer that waits is not always an idle link.** Writers encode pieces of up to 128 KiB themselves. Counting that as a stall sent 0.43 copies instead of 0.30 at 1 Gbit, in 0.46 floors instead of 0.36.
  Requiring an empty socket left 0.31, so such pieces now count no stall.
- **Mean coding times** included the pauses of a busy host, and so overstated what raw pieces save. They are medians now.
- **Returning to the smallest delta whenever cores were free** saved 3% of an idle link, and made relays encode again. Without it a server used 5.1 and 5.4 CPU s, against 7.5 and 8.0.
- **A cache of 700 MiB**, to encode each piece once, took 1.34 floors instead of 0.56, probably for its page faults. A spool on disk was not built.
- **A file's write mutex** always had about ten waiters. But two writers took 0.74, 0.72 and 0.77 floors, and no mutex 0.72 and 0.64, against 0.75 and 0.56.
- **32 encoders at the origin** instead of 16 took 0.61 and 0.64 floors, against 0.61.
- **A sender still verifies its base.** Otherwise a receiver could not blame it for a wrong delta. The origin uses its cheap tag for that, and a server hashes only for a piece that its cache has lost.
