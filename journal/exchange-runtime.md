# The exchange runtime: what a piece costs in CPU time

## Problem

The wide profile moves 18,000 pieces of 64 KiB per second between 480 processes on 32 cores, so a piece and its control
messages may cost 1.7 ms in all. On the full-rate profile an agent may use 0.6 core at 125 MB/s, which is 4.8 s/GB.

All figures are measured on a shared 32-core virtual machine. Other jobs ran beside them, so differences under 15% are noise.

## The wrong guess: bytes are the cost

By the per-byte figures, a 64 KiB piece costs about 0.12 ms for TLS at both ends. `BenchmarkFetchPiece` agreed, with both
nodes in one busy thread. Letting the runtime use more threads more than tripled the cost, with no more work done:

| `go test -bench . -cpu N ./internal/exchange`, CPU µs for both ends | N = 1 | N = 2 | N = 8 |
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
- **Raw socket calls** (`internal/transport/direct.go`). An ordinary system call in an idle Go process wakes the runtime's monitor thread,
  which then polls in 20 µs sleeps. The sockets never block, so the runtime need not know. This alone saves a third.
- **Cached whole frames.** The header names the piece, not the request, so one buffer serves every receiver in one write.
  Forwarding reads no disk and hashes nothing.
- **Small pieces stay on the connection's goroutine.** The socket buffer overlaps the wire with hashing for up to 128 KiB.
- **Not built: read-ahead below TLS.** Go's TLS reads about two records per call, but in the ring's profile all reads together
  were under a tenth of the time, and a further buffer adds a copy.

## Failure detection

One timeout of 4 s covers dials, unacknowledged data and silent peers. It was derived, not tuned. TCP retransmits 0.2, 0.6, 1.4, 3.0 and
6.2 s after a loss, and repeats a SYN after 1, 3 and 7 s, so giving up at 4 s keeps every gap within 2 s. A connection setup takes three round
trips, which is 3.3 s at 80 ms with 1 s of queueing.

A cancelled fetch finishes at once and its bytes are discarded. Waiting for the peer's answer would tie the node to exactly the peer
that it has given up on.
