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

## After piece links, measured labels and the durable log

Measured at `3a773cca`, once each, on one idle AMD EPYC machine with 32 cores.

`wide` has 480 servers, 20 Mbit uplinks and 100 MB, so one copy through an uplink takes 40.0 s. The last server took 45.7 s, or 1.141 floors; `c0ddc4a6` took 1.12 to 1.17 in three earlier runs. The tables are those of `report`.

| Phase | Half | 90% | Last |
|---|---|---|---|
| Upload | | | 0.3 s |
| Download | 45.1 s | 45.4 s | 45.4 s |
| Activation | 45.1 s | 45.4 s | 45.4 s |

| Up to the 90%, a server was | Share |
|---|---|
| Computing | 2% |
| Receiving from outside its rack, and from inside | 7%, 2% |
| On disk (tmpfs) | 0% |
| Waiting for pieces to reach its rack | 89% |

The last servers were those of rack `s1/r1`, which waited for their uplink like the others. At most 1.03 copies entered a rack.

| Harder case | Times its limit | Target |
|---|---|---|
| 1 Gbit, 1 MiB pieces, 40 ms, 0.1% loss | **1.78**; the median server 1.08 | 1.2 |
| 40 ms, 1% loss | 1.17 | 1.3 |
| Delay that varies by 20 ms | **1.34** | 1.2 |
| `publish` at 1 Gbit, 80 ms, 0.1% loss | **1.94**; 1.31 to 1.36 in three runs of a slightly earlier build | 1.3 |
| `publish` beside one of two origins | 1.10 | 1.2 |
| 16 pulls in two racks | 1.17 | 1.3 |
| One rack label; a label for each server; an unlabeled spine | 1.11; 1.11; 1.20 | 1.5 |
| One wrong rack label | 1.11 | 1.3 |
| Undeclared site links | **1.38** | 1.3 |
| Ports slower than the uplink | 1.10 | 1.2 |
| Half of the racks without the delta base | 1.17 | 1.3 |
| `faults/site-link-cut` | **1.34**; `c0ddc4a6` 1.22 | No slower |
| `faults/scheduler-killed` | 1.17; `c0ddc4a6` 1.15 | No slower |

The first row has not improved: `c0ddc4a6` took 1.43 to 2.61, and builds with piece links 1.35 to 2.14. Its median server is near the floor, so the lag is probably that of the remote site. The cause is not traced; the lab's delay line uses two cores at that rate, and may add jitter.
In `faults/site-link-cut`, 99% of the servers were done after 1.19 floors; the tail is not traced either.

**A sole tracker that returns empty among 1,000 servers** took 1.53, 1.24 and 1.22 floors at `7673c724`, with 1.22, 1.16 and 1.13 copies into a site, against 1.64 and 2.1 in a review of `c0ddc4a6`.
No change was aimed at it. The likely reason is that the tracker now gets the membership from the log before it sends any.

## With real pieces, delay and loss

Measured at `51aeb0c2`, once each: 480 servers on separate machines, 1 MiB pieces, 40 ms between the sites' routers, and 0.1% loss of the packets from other sites. Every server's bytes were correct.
The method is that of the first run, with `--set topology.site_loss=0.001` and pieces of 1 MiB. Hosts default to CUBIC, and the kernel permits BBR.

[A smaller cluster](separate-machines.md#real-pieces-delay-and-loss) carried 300 Mbit with jumbo frames, but not 400. At 250 Mbit the busiest server's only core was 78% used. The disks would hold about twice the larger release.
Jumbo frames make a loss six times rarer per byte, so the second column has ordinary packets, at a rate that leaves the tunnels about as busy.

| Seconds from the start of `publish` | 10 GB, 250 Mbit, MTU 8950 | 3 GB, 150 Mbit, MTU 1450 |
|---|---|---|
| Limit: one copy through a rack uplink | 320.0 | 160.0 |
| The same with packet headers | 322 | 168 |
| **Measured** | **351.1, or 1.10 times the limit** | **221.7, or 1.39** |
| The upload, beside the downloads | 53.5 | 29.7 |
| Received 1%: half of the servers / 90% / the last | 8 / 8 / 8 | 6 / 6 / 6 |
| Received half | 176 / 176 / 184 | 112 / 114 / 128 |
| Received 98% | 336 / 340 / 348 | 200 / 202 / 220 |
| Switched `current` | 342.6 / 345.1 / 351.1 | 202.0 / 203.9 / 221.7 |
| Long tail | 6.0 | 17.8 |

The received bytes are sampled every 4 s and 2 s. The shares below are those of `report`, except for the last two rows, which are from `/proc/stat`.

| Up to the 90%, a server was | Jumbo frames | MTU 1450 |
|---|---|---|
| Computing | 5% | 4% |
| Receiving from outside its rack; from inside; only sending | 26%; 20%; 5% | 18%; 20%; 5% |
| On disk | 2% | 1% |
| Waiting for pieces to reach its rack | 36% | 44% |
| Waiting for a core; for a lease | 4%; 3% | 5%; 3% |
| Its machine's CPU use, with the tunnel: mean, 99th percentile | 34%, 51% | 31%, 55% |
| Stolen by the hypervisor: mean, 99th percentile | 2%, 24% | 3%, 19% |

**Why the last were last.** In both runs they were one rack behind a slow gateway: `s1/r3`, of whose gateway's CPU time 18% was stolen, and `s3/r3`, with 27%. Other gateways lost as much without a lagging rack, so this is a likely cause, and no proof.

**What stands in the way.** With jumbo frames, uplinks carried payload at 95% of their rate after the first minute. With ordinary packets they carried 52 to 80% during the first half, and 81 to 88% afterwards, where 95% is possible.
No server was short of CPU. `report` names `other traffic` for 100 s, although the fleet had none, so the windows yielded to a delay: probably that of the routers' tunnels. Plain TCP was not measured on those links.
So the rule for jitter does not yet cover busy routers.

Earlier builds, once each, with a floor of 80 s:

| Build | MTU 8950, 250 Mbit | MTU 1450, 150 Mbit | Uplink drops with the latter |
|---|---|---|---|
| `c0ddc4a6` | Not run | No server had finished after 1.6 floors | |
| `41f82529` | 1.17 | 1.43 | 165,000, against 4,800 in the run above |

## 1,000 servers behind slow uplinks

Measured on one machine with 32 cores: `thousand --size 38MB`, whose agents use 15 to 25 of the cores. The first run on a new machine was always the slowest.

| Build | Fault | Floors | Copies into a site | Uplink drops |
|---|---|---|---|---|
| `c0ddc4a6` | None | 1.47, 1.19, 1.19 | 1.16, 1.08, 1.09 | 10,000 to 19,000 |
| `575d27ee` | None | 2.36, 1.33, 1.29, 1.30 | 1.75, 1.18, 1.17, 1.18 | 27,000 to 59,000 |
| `f1c95f2a` | None | 1.30, 1.40, 1.52 | 1.19, 1.24, 1.32 | 46,000 to 67,000 |
| `6ab8be4c` | The tracker returns empty | 1.36, 1.39, 1.29, 1.42 | 1.19 to 1.22 | 25,000 to 33,000 |
| `51aeb0c2` | The same | 1.50, 1.29, 1.32 | 1.19, 1.16, 1.15 | 20,000 to 22,000 |

The fault now costs little, but **the run without it has been about 0.1 floors slower than `c0ddc4a6` since the piece links**, and that keeps the case above 1.25.
The links into the origin's site carried twice the bytes, 0.08 copies each against 0.04, which can only be acknowledgements, probes and control messages. One cause of the drops is [fixed](wide-area.md): a link that opened under load took the standing queue for a long path.
