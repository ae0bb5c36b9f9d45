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

Four cores on each side allow 1.4 GB/s, bound by the origin. With four connections, 2 GB took 1.64 to 1.77 s on such cores, and 1.57 to 1.64 s before these changes (two runs each).
One connection is one core at the origin, so a source of 1 GiB or more now gets eight.
The same profile showed the origin measuring all of its pieces after every hash segment, a tenth of its time and quadratic in the size. That is removed.

Not tried: two interleaved SHA-256 streams per core. The origin could skip its hash, since the bytes come from the signer over TLS, but it would then serve pieces that nobody had verified.

## A slow port

The publisher has no base to subtract, and fetching one costs what it would save. But a staged checkpoint usually still lies where it was published from.
A release now records its source, and the next `publish` reads its base there, checking each piece against the manifest. A note on the publishing host was rejected, since CI hosts are discarded.

Measured once, for 2 GB against its checkpoint, with `tbf` on loopback and four cores on each side:

| Link | Before | With deltas | Bytes sent |
|---|---|---|---|
| 1 Gbit | 10.9 s | 3.5 s | 0.21 of the release |
| Unshaped, first version | 1.5 s | 2.75 s | 0.83 |

At 1 Gbit the hosts are then the limit, and the pieces beyond 0.09 are those that the idle link took plain.

The second row was a feedback loop. The link's rate was taken from the time of the writes, a busy origin made those slow, and encoding made it busier.
Now only the time counts in which TCP had data in flight without a full receive window, and an unshaped upload sends 0.996 or more plain.
Writes below 130 MB/s count in any case, since a proxy hides a slow link from TCP.
