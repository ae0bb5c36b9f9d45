# Audit after the striped trees

A model that wrote none of the product code did this audit, on one machine with other load. It found no violation of the [guarantees](../docs/guarantees.md).

## Recorded histories

The harness of the [previous audit](audit-speed-and-scale.md) recorded commands and their results under kills, pauses, partitions, and empty or restored disks.
It checks P1, P4 to P6, exit code 0, `--wait`, rack limits, steps, halts and `status`. Each run had 4 random histories with new seeds and 15 scripted ones, and detected all 18 mutations of a history.

| Commit | Seeds | Commands | Faults | Switches | Alarms |
|---|---|---|---|---|---|
| `9aa77cc2` | 7310 to 7313 | 2,284 | 141 | 1,539 | 0 |
| `fa144790` | 8420 to 8423 | 2,438 | 135 | 1,538 | 0 |

At both commits, an upgraded fleet of `59e263a` with two servers activated, rolled back and published with the right bytes.

## Lab scenarios

These 32 runs passed at each commit, with `--profile quick --safety-only` and three sites.

| Racks per site | Runs | Faults |
|---|---|---|
| 2 | 12 | For P2 and P3: dishonest peers, damaged origins, servers and indexes, and a killed rack |
| 14, of 3 servers | 18 | Six of those, and killed or paused schedulers and senders, a stalled peer, a lost origin, lost trackers and racks, an isolated site, old disks and urgent fixes |
| 40, of 1 server | 2 | A lost origin; 38 racks of each site killed or paused, which return without the origin |

With 14 racks, `faults/scheduler-killed` found two schedulers in each site at first, so the sites were split.
A build without the hash comparison in `VerifyData` failed `faults/peer-wrong-bytes` with wrong activated bytes, so the lab can raise an alarm. The check of P3 got no such test.

Two further runs at `9aa77cc2` failed with "its process is already running". The `offline` patterns of `faults/origin-lost` and `faults/origin-flipped` miss racks from `r10` on.
The runs with 14 and 40 racks above used copies that add `s1-r[1-9]?-*` and `s3-r[1-9]?-*`.

## Not covered

- The recorded histories have 14 servers and no split site. Split sites had only the lab's checks, with 8 MB, so a late fault may follow most of the download.
- Speed, copies per link, deep trees, deltas, variants, several channels, caps, power loss, and mixed versions in a split site.
- The check of P3 allows a server to receive 5% of the release and 512 KiB more than it lacked, which is 12% here.
- The log pattern of `faults/peer-wrong-bytes` misses a forwarder in racks `r10` to `r19`. Their activated bytes are checked.
