# The upload's roofline

## Problem

With a staged checkpoint, 8% of a release crosses each uplink, but all of it must still reach the origin. 60 GB in a minute is 1 GB/s, or 8 Gbit/s on the origin's port.

## CPU

Core-seconds per GB, from CPU profiles of one upload of bf16 weights on loopback (a busy AMD EPYC with SHA extensions, a cached source, the origin on tmpfs):

| Stage | Publisher | Origin |
|---|---|---|
| SHA-256 | 0.71 | 0.72 |
| TLS and the socket | 0.63 | 0.80 |
| Reading, or writing | 0.25 | 0.79 |
| Secret scan, checksums and copies | 0.40 | 0.24 |
| Total, with the rest | 2.1 | 2.8 |

Four cores on each side allow 1.4 GB/s, bound by the origin. One connection is one core there, so a source of 1 GiB or more now gets eight. Three alternating runs each:

| Upload | Before | After |
|---|---|---|
| 4 GB on 32 idle cores (`BenchmarkPublish/4GB`) | 2.39, 2.47, 5.76 s | 1.78, 1.80, 1.92 s |
| 2 GB of weights, four cores on each side | 1.63, 2.00, 2.23 s | 2.11, 2.38, 2.38 s |

On four cores that is 0.84 to 0.95 GB/s, below the goal. The origin's CPU time rose from 2.6 to 3.8 s per GB; it now also indexes the release and tags each piece.
The same profile showed the origin measuring all of its pieces after every hash segment, a tenth of its time and quadratic in the size. That is removed.

Not tried: two interleaved SHA-256 streams per core. The origin could skip its hash, since the bytes come from the signer over TLS, but it would then serve pieces that nobody had verified.

## A slow port

The publisher has no base to subtract, and fetching one costs what it would save. But a staged checkpoint usually still lies where it was published from.
A release now records its source, and the next `publish` reads its base there, checking each piece against the manifest. A note on the publishing host was rejected, since CI hosts are discarded.

Measured for 2 GB against its checkpoint, with `tbf` on loopback and four cores on each side:

| Link | Before | With deltas | Bytes sent |
|---|---|---|---|
| 1 Gbit, three runs | 10.9 to 11.0 s | 3.1 to 3.7 s | 0.17 to 0.21 of the release |
| Unshaped, first version, one run | 1.5 s | 2.75 s | 0.83 |

At 1 Gbit the hosts are then the limit, and the pieces beyond 0.09 are those that the idle link took plain.

The second row was a feedback loop. The link's rate was taken from the time of the writes, a busy origin made those slow, and encoding made it busier.
Now only the time counts in which TCP had data in flight without a full receive window, and an unshaped upload sent 0.996 of the raw size.
Writes below 130 MB/s count in any case, since a proxy hides a slow link from TCP.
