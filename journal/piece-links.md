# Links: a piece crosses many connections

## Problem

A piece took one connection. At 1% loss and 40 ms, CUBIC carries 3.5 Mbit/s on each, so 1 MiB took 2.4 s. The lease window allows for about 0.5 s, so it shrank, no requests queued,
and the stripes, which grew only while requests queued, stayed few: 19 floors, and 44 at 150 ms. The lab's small pieces had hidden it.

Figures are measured in single runs with CUBIC, on a machine that other work kept at a load of 40 to 230 on 32 cores, unless they are marked *model* (`flowcontrol/model_test.go`).

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who assigns a block to a connection? | The connection takes one when its socket has room. | Round robin waits for the slowest. Requests for single blocks cost a message and a round trip each. |
| How large is a block? | What the connection sends in 25 ms or half a round trip, from `TCP_INFO`. Inside a rack, the whole piece. | A fixed 16 KiB would cost 60 times the system calls at 10 Gbit. |
| What limits the bytes in flight? | The same receive window as before, once for the link, divided equally among the clamps of its connections | Credits in user space would put two wake-ups into every round trip. |
| When does a receiver wait for memory? | After a piece is complete | Before its first block, a reader could wait for memory that a piece holds whose last block is behind it in the same socket. |
| Where do probes and requests travel? | On one connection without blocks | A separate probe protocol, as before |

## The number of connections

| Rule | Result |
|---|---|
| Multiply by the window over the bytes received in a round trip | Pauses between leases and stalls look like a limit: 200 connections of two segments each. |
| Divide the window by the sender's congestion window | 1.33 floors at 1% and 40 ms, 1.39 at 150 ms. But each slow start and each overflow added connections on a lossless path. Each sends a batch of segments every millisecond, which saturated a delay line: 1.51 floors, against 1.27 with one connection. |
| **Divide it by what the measured loss allows (Mathis's formula, or the congestion window if that is larger), or the buffers** | 1.14 floors at 1% and 40 ms, together with the [jitter tolerance](jitter.md) |
| Close an eighth in each period while the window is the limit | 0.90 to 0.97 of a lossy link (model), since that is true of any sufficient count. The formula now gives the lower bound too. |

BBR on every block connection took 1.42 floors at 150 ms and 1% loss, against 1.44 with CUBIC in the same minute, and a fifth less CPU time. That case is limited by its start, not by TCP, so the product leaves the algorithm to the host. BBR was not measured at 1 Gbit, or beside a service.

An increase must still raise the rate by a fifth, since loss at a policer for the pair of hosts grows with the count.
A window now covers at most two round trips instead of three, which halves the overshoot of a start.

## Fast links

`fast-server` with 4 GB at 25 Gbit, alternating with the commit before links, on busy cores:

| Change, in addition to those above it | Seconds | Before links |
|---|---|---|
| The writers take turns through a channel | 4.1, 4.9 | 2.9, 2.9 |
| Through a mutex. The channel gave the turn to a writer that still had to wake up, which can take a millisecond of timer slack. | 3.1, 4.3 | 2.3 |
| Read ahead for each connection, and send whichever piece is loaded | 2.7, 3.2 | 2.9, 2.7 |

The last row used 22.8 and 21.9 CPU seconds, against 21.8 and 26.3.

## Results, and what stands in the way

Floors of the last builds. Old is the previous release on the same day, or in brackets a model reviewer's earlier figure. No run had a quiet machine.

| Case | Old | New | Target |
|---|---|---|---|
| `network/lossy-large-pieces`: 40 ms, 1% | (19.4) | 1.14, 1.17 | 1.3 |
| `network/lossy-distant-site`: 150 ms, 1% | (44, with 200 MB) | **1.44, 1.42, 1.42** | 1.3 |
| `network/jitter` | | **1.33** | 1.2 |
| The origin behind a jittery delay line written in Python; plain TCP 1.08 | (7.8, 9.8) | **1.44, 1.28** | 1.2 |
| `network/full-rate-wan`: 1 Gbit, 40 ms, 0.1% | 4.20 (1.5 to 2.0) | **3.55**, before the last changes | 1.2 |
| `network/remote-server`, 2 GB | 1.38 | 1.30 | |
| `network/connection-policer`; `host-pair-policer`: 300 MB, one site | 1.27; 1.20 | 1.28; 1.19 | |
| `wide`, against the commit before links | 1.16 | 1.15, with the same CPU time | |
| `service/peak`, one site: upload slowdown; added p99 in ms | 1.57; 4 | 1.64; 11 | |
| `service/site-link`: the same | 1.80, 1.59; 23, 22 | **1.97, 2.09; 63, 246** | As before |

- **150 ms** loses its time at the start. The first piece leaves after 2 s, and the site link takes up to 7 s more to fill, since each of some 30 links ramps up by itself with one or two leases.
- **Jitter** costs a dip each time that a lower tolerance is tried.
- **1 Gbit is not known.** The delay line stalled for 100 ms at a time under both versions. The leases also spread over 69 links in 8 s, each with a cold window. A run in which lossy links switched to BBR did not finish in 69 s, on a machine where plain TCP reached 0.78 of a link.
- **The service on a site link is disturbed more than before.** The suspects are the first seconds of tolerance, and connections that open on losses which the rollout has caused.
- The constants of flow control, the exchange, links and the tolerance rose from 98 to 110. A lease still covers one piece, and the simulator has neither jitter nor loss.

## Tests that were replaced

| Removed | Replacement |
|---|---|
| `stripes_test.go`, `TestPolicedFlowIsSaturatedWithBoundedWindow`, `TestRequestsShareOneConnection…`, `TestRequestsSpreadOverStripes…` | `flowcontrol/connections_test.go`, `TestConnectionsPassAPolicer`, `TestConnectionsGrowWhileEachIsTheLimit` |
| `exchange/window_test.go` | `TestOnlyALinkWithABudgetIsClamped`, `TestInvalidFramesEndTheLink`. A peer can no longer refuse probes. |
| `TestDocumentBypassesQueuedPieces` | `TestSmallContentOvertakesQueuedRequests`. It is weaker in one respect: a document now waits for the one read that has started. |
| `TestUnsentLimitFollowsTheRate` | None: the limit is the block size, which the lossy scenarios exercise. |
| `TestEarlierVersionGetsVersion1OfThePlainCodec`, and the old peer in `TestDetachedPieceIsForwardedToPeersOfBothVersions` | None: earlier versions are refused. |
| The fluid model of `window_test.go` | A model that conserves the bytes in flight, with the same assertions |
