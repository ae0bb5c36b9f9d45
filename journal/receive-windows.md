# Receive windows: yielding to a service, and filling what is left

## Problem

A rollout filled every queue on its way. Beside it, a service's 2 MB uploads took 4 to 5 times as long at a 30 ms queue. Where loss or a policer limits one
connection, the same rollout left most of the link idle. Neither fix may need a flag, a privilege or a switch setting.

Unless a row says otherwise, figures are measured in single runs of the lab at 200 Mbit with CUBIC, three servers per rack, one or two sites and 300 MB, on a
busy 32-core machine or on 8-core virtual machines. Upload slowdowns repeat within about 0.1, floors within 0.03, and a stream's p99 only within 10 ms.

## Rate or window

Earlier prototypes compared controllers at a 30 ms queue. Cells are the streams' p99 in ms, the upload slowdown, and floors of the spare capacity; * is extrapolated.

| Option | Result | Why |
|---|---|---|
| Plain TCP | 31 / 6.3 / 1.11 | |
| A cap at half the uplink | 20 / 2.0 / 1.52 | |
| Pacing by delay, like LEDBAT++ | 16 / 1.6 / 1.55* | The smoothed round trip lags. |
| An automatic cap | 29 / 2.4 / 1.28 | It is slower than a 100 ms burst. |
| 90% of the known spare rate | 29 / 3.9 / 1.20 | It never yields. |
| **A window of rate × base round trip + a queue budget** | 12 / 1.3 / 1.12 | Acknowledgements slow the sender within one round trip. |

That window alone fails wherever the round trip exceeds its minimum for another reason than the link's queue. So it must also grow while the queue is empty, and that needs a measurement of the queue.

## Measuring the queue

| Option | Result |
|---|---|
| The receiver's `TCP_INFO` | `tcpi_rtt` gets one sample per request. `tcpi_rcv_rtt` counts whole milliseconds, and stayed at 2 ms on a busy connection while its siblings read 7 to 9, so that one took ten times their rate. Idle links took 1.32 floors against 1.10, on a loaded machine: a full egress delays the acknowledgements of the rack's own imports. Between virtual machines: 1.98 against 1.49. |
| Timestamps in the data stream | Not built: they wait behind up to 128 KiB in the sender's socket. |
| **One-way delay, from probes on a connection of their own** | 1.10 on idle links. It costs two wake-ups per probe. |

The minimum of a few probes tells a queue, which delays all of them, from a busy host. The hard part is the base delay:

- **Wrong guess: a path's own minimum is its base.** A pair that starts under load took 2 to 4 ms of queue for distance, saw an empty link and grew. The lowest round trip to the site now bounds it.
- **Wrong guess: noise is proportional to the base.** The same pairs then also tolerated more noise: windows of 100 KB in a 125 KB queue, and uploads 2.9 times as long.
  Noise now follows the node's lowest round trip to any peer, which is 0.04 ms in the lab and 1 to 2 ms between virtual machines. With a fixed 1 ms, one such machine imported 550 Mbit/s, and with 3 ms 780.
- **A base must expire,** for changed routes and drifting clocks, and then absorbs the rollout's own queue. So all windows close together for 50 ms every 5 s. In the model of `window_test.go` the queue then stays short for 8 minutes.
  With a plain 10 s minimum, bases between virtual machines rose from 2 to 6 ms, and the most mistaken importer got the most. A base now rises by 0.15 ms/s, unless it jumps by 8 ms.
- **One pair's delay says nothing about the link.** A pair of virtual machines saturates at 600 to 800 Mbit/s with a real queue in its hosts. With nine importers instead of one, 1 GB took 1.13 floors instead of 1.39.

## The controller

| Change, alone | Result | Kept |
|---|---|---|
| Remove the whole excess at each sample | 56% of the link with a 30 ms reverse queue, or without a budget (model) | Half of it per round trip |
| Double again four round trips after a queue | A 40 ms path oscillates between 2 and 42 ms of queue (model) | A ramp of 30 |
| Shrink the budget by (2 ms / queue)² | Upload slowdown 1.66 to 1.58; at a 5 ms queue 2.30 to 1.95. But a chain at 20 Mbit took 1.30 floors instead of 1.23: its own queue is 10 ms. | Relative to the path's median queue |
| A least window of one segment, not two | At a 5 ms queue 2.27 to 1.95. But that chain took 1.35 instead of 1.23. | One only during a burst |
| A quarter of the budget, always | Idle links as fast; a virtual machine imported 220 Mbit/s instead of 550 | No |

Every busy connection keeps a segment or two queued, so at 200 Mbit the number of host pairs matters as much as the budget.

## Slow uplinks

At 20 Mbit, 2 ms are three segments for a whole rack. Twelve racks of four servers took 1.20 to 1.23 floors with 60 MB, against 1.11 to 1.13 with plain TCP. Two runs each:

| Change, alone | Floors |
|---|---|
| Never shrink the budget | 1.17, 1.19 |
| At least four segments per connection | 1.19, 1.19 |
| Tolerate 2.5 ms of noise and bursts of 8 ms | 1.21, 1.22 |
| No drains, and no queue inferred from the site | 1.22, 1.23 |
| A budget of at least 48 KiB per rack | 1.14, 1.14 |
| **The same, and no shrinking for a queue that the budget explains** | 1.125, 1.125 |

This is a trade: at that rate and a 30 ms queue, uploads take 3.3 times as long instead of 1.9. From 200 Mbit the minimum has no effect.
Not tried: a large budget until other traffic appears, which might give both, and save the CPU time of small windows.

## Result

Three runs each, alternating with plain TCP, before the last change above. Cells are the added p99 in ms, the upload slowdown, and floors of the spare capacity.

| `service/peak` | Plain TCP | Windows |
|---|---|---|
| 12 racks, 30 ms queue, idle 32-core machine | 14–18 / 4.6 / 1.11–1.12 | 2–11 / 1.65–1.69 / 1.12–1.13 |
| 3 racks, 100 ms | 147–269 / 8.8–9.9 / 1.08 | 6–21 / 1.61–1.64 / 1.10 |
| 3 racks, 5 ms | 22–57 / 3.9–4.8 / 1.08–1.09 | 9–29 / 3.2–3.8 / 1.10–1.11 |

libtorrent over uTP, with 3 racks at 30 ms, gave up to 13 / 1.2–1.4 / 1.82–2.01: it yields better, and leaves half of the spare capacity idle.
The 5 ms case is unsolved, and worse with 500 MB than with 300 (2.4–2.7). A filter of 20 ms instead of 35, with a lower threshold, gave 1.9–2.3 there, but only 86% of a link between stalling hosts (model).

At 1 Gbit between nine virtual machines, uploads took 4 times as long, and the p99 rose by 29 to 64 ms without any drop at the uplink. With 40, the tunnel that carried the service saturated, once before any rollout, so those runs show nothing.

## Earlier savings, measured again

Windows add wake-ups, so we checked what the [exchange's special measures](exchange-runtime.md) still gain. All three stay.

| Removed, alone | With it | Without |
|---|---|---|
| Raw socket calls: CPU seconds of 32 agents at 20 Mbit, simultaneous runs | 15.2, 16.0, 18.9 | 16.6, 17.8, 20.8 |
| Timer slack: the same | 15.2, 16.0, 18.9 | 16.9, 17.5, 20.7 |
| Periodic garbage collections: an agent's peak MiB, 5 GB at 1 Gbit | 96–101 | 131–133 |

On machines whose cores were half busy or more, the first two made no measurable difference.

## More connections

A connection is saturated if the queue is empty and its window is well above what it uses. The stripes to its peer then double, and halve again unless the rate rises by a tenth,
since more connections do not pass a limit on the pair of hosts. This replaces the rule of [long links](long-links.md), which knew only the socket buffers.

The lab misled us once: at 1% loss its delay line had one writer, which saturated and looked like a queue (1.76 floors, and 1.29 with seven writers).

## Kernels

The clamp was run only on Linux 7.3. The rest is read from the patches on the netdev list.

| Kernel | `TCP_WINDOW_CLAMP` on an open connection |
|---|---|
| Before 5.15 | Sets `window_clamp` only. The advertised window follows `rcv_ssthresh`, which stops growing but does not fall. |
| From 5.15 (3aa7857fe1d7, "tcp: enable mid stream window clamp") | Also sets `rcv_ssthresh` to the lower of the clamp and the current window, even when the clamp rises. |
| From December 2023, in stable kernels too (58d3aade20cd) | Lowers `rcv_ssthresh` only when the clamp falls. Before it, a call while the window was zero kept it at zero; the 4 s stall timeout then replaces the connection. |
| All | Autotuning overwrites the clamp whenever it enlarges the buffer, so it is set again every 50 ms. |

`SO_RCVBUF` would work on every kernel, but it ends autotuning, and an unprivileged process cannot raise it beyond 208 KiB again.
