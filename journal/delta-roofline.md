# Small deltas at full rate

## Problem

At a ratio of 0.09, a 1 Gbit/s uplink delivers 1.4 GB/s of model, so the hosts set the time. The aim was 0.125 floors, which is 1 GB/s: 10 s for 10 GB. It was missed.

Figures are measured on virtual machines with hyperthreads of shared AMD EPYC hosts: servers with 4 cores and their own disks, and one machine with 8 cores for `publish`, the origin and the tracker.
The release is 10 GB of generated bf16 weights, and its source is in memory. Traffic passes a tunnel that uses the same cores. Each row is one run unless it lists several.

## Roofline

CPU seconds per GB for a final checkpoint. The parts are from profiles, and are approximate.

| Host | Parts | Total | Limit for 10 GB |
|---|---|---|---|
| `publish` | SHA-256 0.8, TLS and other user time 1.6, reading and sending 1.2 | 3.6 | |
| Origin | Receipt and TLS 0.7, SHA-256 0.8, MACs 0.6, writing 1.8, encoding 1.2, reads and the rest 1.9 | 7.0 | |
| Both, with the kernel's threads | | 11.5 | 14.4 s on 8 cores; the upload took 15.6 s |
| Server | Decoding 1.0 to 1.3, SHA-256 0.9, system calls 0.8, encoding for servers that lag up to 1.0, writeback and tunnel 1.2 to 1.9 | 4.6 to 8.2 | 11.5 to 20.5 s on 4 cores |
| Server's disk | Direct reads and writes at once, 0.87 to 1.3 GB/s each | | 8 to 11.5 s |
| Uplink | 0.88 GB | | 7 s |

So the present code cannot take less than 0.18 floors on that origin, or 0.22 to 0.26 on the slowest of 40 servers. SHA-256, decoding and the kernel alone nearly fill the 4 s per GB that 0.125 allows a server.

## Steps

| Servers | State | Seconds | What limited it |
|---|---|---|---|
| 10 | A close base, and nothing else changed | 31.0, 29.8 | One connection with three pieces being encoded carried about 200 MB/s of model. Then every server copied its draft to the release. |
| 12 | One identity for draft and release; 12 pieces read ahead | 29.4, 26.4 | The upload: servers finished 0.2 s after it. The origin's collector held the store's lock for 23% of the time. |
| 12 | 12 upload connections, not 4 | 28.5 | `publish` took the busy origin for a slow link and compressed, which cost 22 more CPU seconds. |
| 40 | Both corrected | 25.7, 27.2, 29.0 | The slowest servers' cores. The first servers finished after 18 to 21 s. |
| 40 | And a cache of 480 MiB, not 48 | 23.5 | No server encoded again, but each used 600 MiB. Not kept. |
| 40 | Direct writes with buffered ends, in place of that cache | 30.8 | No CPU time was saved, and pieces that were encoded again came from the disk. Not kept. |

The earlier version took 53.7 s for a heavy fine-tune, which is what it sends in this workflow. Staging the checkpoint as a new model took 56.6 s.

- The origin hashed each byte three times: on receipt, to serve it, and as a base. An in-memory GMAC now checks the last two, at 0.2 s per GB against 0.7.
- Concurrent writers of one file spin on its inode's lock. A mutex in front of it took writes from about 0.5 to 0.35 s per GB.
- Base reads of 25 ms counted as congestion, but with 16 MiB in flight every disk below 640 MB/s has them. Congestion now also needs a rate below that of plain pieces at 1 Gbit/s (reasoned; no run showed the fallback).
- Hashing 16 pieces at once with AVX-512 might save 0.7 s per GB on each host. It was not built: a server would wait over 10 ms for each batch, at every hop.

The next gain is to keep encoded pieces for lagging servers without the memory, for example in a spool on disk: about 3 s of 27, by the row with the larger cache.

## Larger pieces

Each piece repeats one factor of its low-rank term, so wide matrices favor large pieces. A merged adapter of rank 16, on 40 servers:

| Piece size | Share of the bytes | Seconds | Peak memory of an agent |
|---|---|---|---|
| **1 MiB** | 0.23 | 39.2 | 257 to 386 MiB |
| 2 MiB, with `GOGC=25` | 0.15 | 34.9 | 266 to 383 MiB (11 servers) |
| 2 MiB, with two encoders that share their workspaces | 0.15 | 38.3 | 278 to 368 MiB (9 servers) |
| 4 MiB | 0.10 | 29.2 | 258 to 561 MiB (11 servers) |

The default stays, since an agent should stay below 256 MiB; `--piece-size 4MiB` trades memory for time. Even 1 MiB exceeds that with a low-rank term.
The encoders' workspaces seemed the cause, but a free list in place of their `sync.Pool` changed a serving agent's peak only from 227 to 222 MiB.

A light fine-tune without a low-rank term (0.30 of its bytes) took 36.1 s, at up to 239 MiB. With two encoders per server, not four, it took 36.4 and 37.9 s, at up to 201 MiB.
