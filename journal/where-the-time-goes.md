# Where the time goes in the main job

One measured run at `27bd39f0`, with the full fleet: 480 servers in 4 sites of 3 racks, each on its own machine. It had no faults and no hooks, and every server's bytes were correct.

**The release and the rates are a tenth of the real ones:** 6 GB of random bytes, 100 Mbit uplinks and 200 Mbit site links, so the limit is the real job's 8 minutes.
The largest available machines had 32 GiB of disk, and a network that is tunneled in user space, which [saturated at about 540 Mbit/s](separate-machines.md#the-site-router-was-the-limit) on one router.

## The table

Times are in seconds from the start of `publish`.

| Total | Seconds | How it was counted |
|---|---|---|
| Limit | 480.0 | One copy through a rack uplink: 6 GB × 8 / 100 Mbit/s. The origin, the site links and the disks need less. |
| **Measured** | **532.9** | The last change of `current`: **1.11 times the limit** |
| Of the excess: extra bytes | 11.0 | The last rack's uplink carried 6.137 GB: packet headers, TLS, control messages and 0.4% more payload |
| Of the excess: idle uplink | 41.9 | The rest. About 1 s of it precedes the first byte. |

| Phase ends when a server has | Half of the servers | 90% | The last | Long tail |
|---|---|---|---|---|
| The record of the upload | 0.09 | 0.10 | 0.11 | 0.01 |
| Received 1 MB | 0.9 | 1.2 | 1.4 | 0.2 |
| The committed record; the upload took 35.3 s, beside the downloads | 35.35 | 35.36 | 35.40 | 0.04 |
| Received 3 GB | 258.0 | 260.5 | 261.2 | 0.6 |
| Received 5.88 GB, which is 98% | 514.3 | 516.4 | 519.4 | 3.1 |
| Verified and synced every piece | 528.62 | 530.05 | 532.84 | 2.8 |
| Switched `current` | 528.62 | 530.06 | 532.88 | **2.8** |

| A server's time, until its switch or 530.06 s | Mean | Median server | 99th percentile | Source |
|---|---|---|---|---|
| Computing: the agent | 4.6% | 4.3% | 7.3% | Its CPU time |
| Computing: the whole machine, with the tunnel and 1% for the sampler | 18.6% | 17.1% | 30.1% | `/proc/stat` |
| Sending: at least 16 KiB unacknowledged in its TCP sockets | 19.0% | 7.2% | 91.8% | Samples of `/proc/PID/net/tcp` |
| On disk: a request in flight | 0.4% | 0.4% | 0.8% | `/proc/diskstats` |
| Waiting for the disk, with an idle CPU | 0.2% | 0.2% | 0.4% | `/proc/stat` |
| Waiting for the hypervisor | 0.9% | 0.5% | 8.0% | `/proc/stat` |
| **Waiting for pieces, with an idle CPU** | **80.2%** | 81.9% | 84.5% | `/proc/stat` |

Sending and disk time overlap the other rows. The origin used 0.18 cores, and the tracker 0.05.

**What the servers waited for.** Their rack's uplink. Each received 90.7 to 92.3 Mbit/s, while the uplinks carried 92.2 to 93.5% of their rate. The 40 servers of each rack switched within 0.15 s of each other.

**Why the last were last.** They waited for others: the last 40 are exactly rack `s2-r1`. Its uplink carried the same bytes as the others, at the lowest mean rate, with one interval of 6 s at 60%.
It was no slower machine, and no extra work: the last 15 servers were 57 to 85% idle, and the rack's gateway 77%.

## What stands in the way

The job is within twice its limit, and neither computing nor the tail can gain much: the tail is 0.5% of the time. Idle uplinks cost 8%, and extra bytes 2%.

**The cause of the idle time was not measured.** Uplinks reached 94 to 98% in the second and third minute, and fell to 86 to 97% afterwards, while no rack exported more than 0.89 copies and no site link carried more than 0.59.
The first suspect is the [receive windows](receive-windows.md), which yield to any delay, and may take the tunnel's jitter for a queue. Before they existed, the same topology with 2 GB took [1.026 floors](separate-machines.md#at-full-size).
A run that records the windows would decide that. No speed work followed from this table.

At the real rates, the agent's 4.6% would be about half a core (extrapolated). [Harder cases](../README.md#extra-time-and-traffic), such as degraded peers and hundreds of racks, have no such table yet.

## Method

[`rackswarm-lab machines run wide`](../docs/lab.md#separate-machines) with `--size 6GB --uplink-rate 100Mbit --storage disk --mtu 8950 --wait-floors 1.25`, on 499 AMD EPYC virtual machines.
Each server had one core, each router four, and the origin eight. Their speeds differ by up to a factor of 2, and a server's port was not shaped.

Phases come from the agents' logs, and link figures from the lab's records. A script outside the lab read the `/proc` files above and the received bytes on each machine, every 0.15 to 0.35 s at random.
It also sent a datagram to each neighbor every 12 s, since that network delays packets on an idle path. A rehearsal on 11 machines found [a bug in the lab](bugs/separate-machines-formed-no-group.md). Both clusters together used 206 core-hours.
