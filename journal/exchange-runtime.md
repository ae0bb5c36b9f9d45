# The exchange runtime: what a piece costs in CPU time

## Problem

The wide profile moves 18,000 pieces of 64 KiB per second between 480 processes on 32 cores, so a piece and its control
messages may cost 1.7 ms in all. On the full-rate profile an agent may use 0.6 core at 125 MB/s, which is 4.8 s/GB.

All figures are measured on a shared 32-core virtual machine. Other jobs ran beside them, so differences under 15% are noise.

## The wrong guess: bytes are the cost

By the per-byte figures, a 64 KiB piece costs about 0.12 ms for TLS at both ends. `BenchmarkFetchPiece` agreed, with both
nodes in one busy thread. Letting the runtime use more threads more than tripled the cost, with no more work done:

| `go test -bench . -cpu N ./internal/service/exchange`, CPU µs for both ends | N = 1 | N = 2 | N = 8 |
|---|---|---|---|
| One 64 KiB piece | 77 | 271 | 278 |
| One 1 MiB piece | 1,497 | 1,863 | 1,783 |
| One control message | 15 | 67 | 71 |

A real agent is idle between events, which is worse again. A throwaway ring of 32 processes on loopback, each fetching a 64 KiB
piece every 26 ms and sending three control messages per piece, with no hashing and no disk, gave (three runs each):

| Variant | µs per piece, `GOMAXPROCS=1` | Context switches | µs per piece, `GOMAXPROCS=2` | Context switches |
|---|---|---|---|---|
| Event loop goroutine owns the node | 1,283–1,398 | 22–23 | 1,510–1,967 | 34–35 |
| Mutex around the node | 1,235–1,396 | 22–23 | 1,486–1,692 | 26–29 |
| Mutex, and raw socket calls | 782–854 | 8 | 991–1,141 | 13 |

In the profile of the last row, AES was 5% and switching and waking threads 34%. The cost is the number of wake-ups.

## Choices

- **A mutex, not an event loop.** The CPU difference is within the noise, but the loop adds a fifth more context switches once there
  are two threads, and it needs a queue limit and reply channels.
- **Raw socket calls** (`internal/service/transport/direct.go`). An ordinary system call in an idle Go process wakes the runtime's monitor thread,
  which then polls in 20 µs sleeps. The sockets never block, so the runtime need not know. This alone saves a third.
- **Cached whole frames.** The header names the piece, not the request, so one buffer serves every receiver in one write.
  Forwarding reads no disk and hashes nothing.
- **Small pieces stay on the connection's goroutine.** The socket buffer overlaps the wire with hashing for up to 128 KiB.
- **Not built: read-ahead below TLS.** Go's TLS reads about two records per call, but in the ring's profile all reads together
  were under a tenth of the time, and a further buffer adds a copy.

## Whole agents

Profiles of all agents with `perf`, in the middle of a rollout, with the first version of the swarm logic:

| Share of CPU time | wide, 64 KiB pieces | full-rate, 1 MiB pieces |
|---|---|---|
| SHA-256 and AES | 11% | 34% |
| Disk writes, syncs and page cache | 3% | 19% |
| Socket calls, and copies in TLS | 17% | 19% |
| Packet processing, the lab's forwarding included | 16% | 12% |
| Go's scheduler, futexes and monitor thread | 27% | 10% |
| The exchange's own code, protobuf included | 13% | 4% |
| Swarm logic | 4% | 1% |
| Garbage collection and page faults | 8% | under 1% |

On full-rate (2 GB), an agent used 4.5 s/GB and at most 104 MiB. Two SHA-256 passes and TLS in and out are 3.4 s/GB by the per-byte
figures, so little is left to gain in the exchange. Garbage collection was 2% or less, so its settings stay at their defaults.

| Change, alone | Runs | Result | Kept |
|---|---|---|---|
| 1 MiB pieces instead of 256 KiB (full-rate, 2 GB) | 1 each | 0.71 to 0.49 core per agent | The default at 5 GB |
| `SO_RCVLOWAT`: one wake-up per 64–512 KiB of a large piece | 1 each | 9.4 CPU s per agent, against 9.0 without | No; commit a7bc760 holds it |
| `GOMAXPROCS=1` instead of 2 (40 agents at wide's rates) | 2 simultaneous pairs | 7% and 13% less CPU | A lab setting |
| Have messages every 200 ms instead of 80 ms (same) | 2 simultaneous pairs | 18% and 19% less CPU | A setting of the swarm logic |

`SO_RCVLOWAT` looked certain after the ring. But at 1 Gbit the packets arrive merged, so there were probably few wake-ups to save.

## Timer slack

Raw socket calls left one ordinary system call per piece: the disk write, which may block and so cannot be raw. It wakes the runtime's monitor
thread, which polls in 20 µs sleeps and then hands the writer's work to another thread. That thread alone had 11% of the samples at wide's rates.
A timer slack of 1 ms stretches those sleeps beyond the write. Simultaneous runs, mean CPU seconds per agent (measured):

| Variant | 24 agents at wide's rates, 30 MB | 12 agents at long's rates, 250 MB |
|---|---|---|
| Default slack of 50 µs | 0.57, 0.61, 0.58 | 3.00, 2.16, 2.96 |
| **1 ms** | 0.48, 0.54, 0.52 | 2.85, 1.97, 2.52 |
| 1 ms, and a cache of the last second instead of 96 pieces | 0.51, 0.52, 0.52 | 2.84, 2.01, 2.59 |

Rollout times did not change. In single runs 0.5 ms saved 7% and 2 ms 11%. Child processes inherit the slack, so a hook gets the initial value back.
The larger cache was a wrong guess: it added 28 MiB on long and saved nothing, and was dropped.

What remains at wide's rates, as shares of the samples: control messages 20%, waking threads 18%, socket calls and copies for pieces 11%,
SHA-256 and AES 7%, the swarm logic 3%. Another 18% is the first touch of tmpfs pages, which costs this virtual machine 3.6 s/GB against 0.14 for recently used ones.

Not built: kernel TLS, which would remove two copies on the sending side, 5% of the samples on full-rate. The test machine's kernel lacks it, and Go exports no keys for it.

## When a request takes upload quota

At 1 Gbit/s a rack keeps about 45 MiB requested, so six racks exceed an origin's 64 MiB although few of those pieces are due. A request is now
charged at the head of its connection's queue, with two pieces of read-ahead. The gain is shown only by `TestQueuedRequestsBeyondTheQuotaAreServed`:
one lab run with nine racks and 1 GB had no refusal before the change, and none after it.

Uploads of only 100 MB/s in those runs suggested that serving starved `publish`. Timing each call showed the time inside `pwrite` on tmpfs, at the
first touch of its pages. On recently freed memory the origin took 1 GB in 1.0 s while it served.

## Memory over a long download

With two servers at 1 Gbit/s an agent peaked at 112 MiB for 2 GB and at 152 MiB for 8 GB, since the runtime lets garbage grow to the size of the
piece buffers. `GOGC=33` saved 3 to 6 MiB with small pieces, but cost 1% more CPU time at wide's rates and 3 to 11% at long's, and was dropped.
A collection every 10 s, only while the cache holds over 24 MiB, gave 118 MiB for 8 GB (measured, one run each). That one is shipped.

## Bursts into short queues

At 20 Mbit a 50 ms queue holds two pieces, and a server sends a piece at its port's speed. With 48 servers in 12 racks and 40 MB,
three rounds of simultaneous runs gave:

| Sender | Drops | Floors | Copies into a site |
|---|---|---|---|
| CUBIC | 4,074–4,243 | 1.17–1.26 | 1.04 |
| CUBIC with pacing | 2,890–3,056 | 1.17–1.20 | 1.04–1.05 |
| BBR | 20,541–20,824 | 1.22–1.29 | 1.16–1.17 |

Pacing removes 28% of the drops for one socket option; its gain in time is within the noise. These runs paced every connection. The code paces
only cross-rack uploads, since a rack has no slow link.

## Compression alone

With 36 servers in 12 racks and 40 MB of generated bf16 weights, three simultaneous pairs of runs gave:

| | Floors | Copies into a rack | CPU seconds per agent |
|---|---|---|---|
| Default | 0.78–0.79 | 0.69 | 0.80–0.98 |
| `--no-compression` | 1.14–1.17 | 1.02–1.03 | 0.97–1.19 |

Compression lowered the total CPU time here, although it adds work: the rollout is shorter, and much of the cost is per second, not per byte.

## Idle

Between 10 and 25 s after the demo's rollout, with data connections still open, its 14 processes used 23–28 MiB and 0.10–0.23% of a core each.

## Failure detection

One timeout of 4 s covers dials, unacknowledged data and silent peers. It was derived, not tuned. TCP retransmits 0.2, 0.6, 1.4, 3.0 and
6.2 s after a loss, and repeats a SYN after 1, 3 and 7 s, so giving up at 4 s keeps every gap within 2 s. A connection setup takes three round
trips, which is 3.3 s at 80 ms with 1 s of queueing. In one run of `faults/site-isolated` with 36 servers, traffic resumed 0.73 s after an 8 s partition.

A cancelled fetch finishes at once and its bytes are discarded. Waiting for the peer's answer would tie the node to exactly the peer
that it has given up on.
