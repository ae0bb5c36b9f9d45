# The tracker: load, and catching up without consensus

## Problem

1,000 agents must not swamp the tracker: at most 0.1 core in a rollout and 0.02 idle, with a record reaching all in 1 s.
Trackers share nothing and may return with an empty or old disk, and `--wait` must not then succeed on a partial server list.
[Trackers for 10,000 servers](tracker-scale.md) continues this.

## CPU

Reports are deltas on one stream per node, and the interval grows with the fleet, so 1,000 idle nodes send 250 messages a second.
I guessed 50 µs a message, or 0.013 core. The first measurement was **0.051 idle and 0.143 in a rollout**, about 200 µs a message.
A CPU profile put most of the idle samples in the Go scheduler (`findRunnable`, `futex`), and few in TLS and protobuf.
On a virtual machine, waking a parked thread for each lone message costs more than the message.

Two changes were tried: nodes round their report times to 200 ms of the wall clock, and the tracker runs with `GOMAXPROCS=2`.
All figures are measured with `BenchmarkTrackerLoad`. Each of three rounds ran the four variants at once on a shared 32-core machine, whose load average was 45 to 205.

| Variant | Idle cores | Rollout cores | CPU s to readmit 1,000 nodes |
|---|---|---|---|
| Neither | 0.045, 0.040, 0.021 | 0.127, 0.116, 0.082 | 2.4 to 2.6 |
| Aligned reports only | 0.034, 0.028, 0.029 | 0.098, 0.104, 0.090 | 2.5 to 2.8 |
| Two threads only | 0.041, 0.037, 0.019 | 0.086, 0.078, 0.050 | 1.4 |
| **Both** | **0.009, 0.007, 0.007** | **0.034, 0.034, 0.028** | 1.3 to 1.4 |

Neither is enough alone. A group of reports wakes all 32 threads, and two threads still wake once per lone report.
All four variants include two smaller changes that were not measured alone: a quiet tracker reconciles every 5 s instead of 0.5 s,
and a large fleet's status stream has one document a second instead of two.

`GOMAXPROCS=1` without alignment measured 0.035 and 0.076 in one run. It was not chosen, because a second thread halves the time of a burst of handshakes.
A longer interval would also cut CPU, but `unreachable` already takes 11 s at 1,000 nodes.

**Doubt:** the benchmark's sessions share a clock and have no network delay. On real machines, clock error and site delay spread each group,
so the result should lie between the last two rows.

Reports measured 54 bytes/s per node at one every 2 s. Extrapolated with 52 bytes of headers each, 40 servers use 0.13% of a 20 Mbit uplink
at 1,000 nodes, 0.26% at 480, and 0.43% at the shortest interval.

## Membership

| Option | Verdict |
|---|---|
| A version counter per tracker | Rejected on paper: it means nothing to a second or an emptied tracker, so each return would send 1,000 full lists. |
| Every node uploads its list to an empty tracker | Rejected on paper: about 50 MB at 1,000 nodes. |
| **A mergeable table, identified by a digest** | One node uploads per distinct digest, and nodes with that digest receive nothing. An empty return measured 4.5 kB per node, most of it the TLS handshake. |

Tombstones make `remove-node` survive stale replicas. They are never collected, since a replica of any age may return.

## Catching up

An empty tracker cannot distinguish a new fleet from one whose nodes have not reconnected yet. I considered answering as soon as every known node
is connected, and dropped it: one new server that connects first is "every known node". The tracker therefore always waits 2.5 s, and the reconnection delay is capped at 1 s to match.
Exponential backoff would need a wait as long as its cap. The cost is 2.5 s before a new fleet's first command.

The first version had a hole, found by reasoning about a partition. After the wait had expired, the first node to arrive was listed at once,
but its peer list was merged a round trip later. In between, the fleet was one active server, and `--wait` could succeed. A node now counts only after its table is merged.

Trackers send no heartbeats, which would double their system calls. `TCP_USER_TIMEOUT` on the node detects a partition instead.
Measured with nine agents whose packets were silently dropped for 6, 12 and 25 s, all were reachable 1.3, 2.3 and 1.2 s after the link returned.

## A failure in the standard library

Records are compressed with the previous record as a DEFLATE dictionary. The round-trip fuzzer failed within seconds: for incompressible input,
`compress/flate` of Go 1.26 wrote the dictionary into the output as well. The node would have refused that record, and the tracker would not have sent it again.
`klauspost/compress/flate` passes, and the input is kept as a regression case.
