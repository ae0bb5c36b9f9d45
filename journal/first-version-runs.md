# The runs of the first version

These runs end at `3abcfed`. [The benchmarks](../docs/benchmarks.md) have the current figures.

Times run from the start of `publish` to the last activation, with signing, TLS and syncs on, and default settings.
They are in **floors**: the time of one copy of the release through a rack uplink, without headers.
[The lab](../docs/lab.md) defines the profiles and metrics. Every lab run rehashed every server's tree, and none found a wrong byte or a broken promise.

Figures are **measured** unless a heading says simulated or extrapolated. A cell lists each run of its series, so one value means one run.
Copies are the worst of those runs. Values that miss their target are **bold**.

```sh
go build -o bin/rackswarm-lab ./cmd/rackswarm-lab
sudo sysctl -w fs.fanotify.max_user_groups=4096
sudo bin/rackswarm-lab run SCENARIO          # SCENARIO and its flags are in each table
```

| Hardware | Description |
|---|---|
| Quiet | One virtual machine: 32 AMD EPYC cores with SHA extensions, 125 GiB, Linux, one ext4 virtual disk. Most runs shared it with a second lab, [pinned to other cores](lab.md#labs-side-by-side). This is the default. |
| Shared (†) | The same model with unrelated load, 14 to 18 cores allowed, and the fanotify limit at 128 |
| Separate machines | [Below](#separate-machines) |

| Code | Commit |
|---|---|
| Baseline | `6e4a8ee` |
| rackswarm, quiet | `8871387` for a case's first run, `f4962a0` for its others and for the cases marked ‡, unless the row names a commit |
| rackswarm, values marked § | `e4ec0fe`, or `581a8cf`, which adds a fix for capped rollouts |
| rackswarm, shared | `e6ab6fa` on `wide` and `7db84d1` on `long`, unless the row names a commit |
| Peers | libtorrent 2.0.8 and Go's HTTP server, [arranged by the lab](../docs/lab.md#other-distributors) |

## Rollout time

In the first five rows, three runs alternated with the baseline's. The libtorrent column is `--distributor libtorrent-gateway`.

| Scenario | Target | rackswarm | Copies into a rack / site (target 1.05) | Baseline | libtorrent with gateways |
|---|---|---|---|---|---|
| `wide` | 1.15 | 1.106, 1.112, 1.111, 1.104§, 1.104§†, 1.103§† | 1.024 / 1.032 | **2.101**, 1.135, **1.162** | 1.151, 1.125, 1.124 |
| `long` | 1.15 | 1.135, 1.082, 1.096, 1.092§ | 1.009 / 1.008 | **1.225**, 1.112, 1.098 | 1.182, 1.106, 1.104 |
| `topology/origin-in-rack` | 1.20 | 1.141, 1.151, 1.146 | 1.022 / 1.032 | **1.267, 1.281, 1.276** | 1.918, 2.022, 1.955 |
| The same with `--profile long` | 1.20 | 1.098, 1.096, 1.108 | 1.008 / 1.008 | 1.177, 1.187, 1.171 | 1.953, 1.606, 1.602 |
| `full-rate --storage tmpfs` | 1.15 | 1.080, 1.081, 1.092, 1.071§ | 1.009 / 1.005 | **1.194**, 1.118, **1.364** | |
| `full-rate`, nine nodes on one disk (`8871387`) | 1.15 | **1.579, 1.240, 1.484**§ | **1.161 / 1.078** | **1.524, 1.375** | 1.180, 1.180, 1.179, without syncs |
| The same with `--size 2GB` | 1.15 | **1.376** | 1.027 / 1.002 | | |
| `topology/chain` | 1.25 | 1.168, 1.172, 1.180 | 1.025 / 1.031 | **1.361, 1.370** | 1.526 |
| The same with `--profile long` | 1.25 | 1.183, 1.169§ | 1.008 / 1.007 | **2.724** | |
| `topology/ring` | 1.25 | 1.119, 1.117, 1.128 | 1.018 / 1.039 | 1.217, 1.208 | |
| The same with `--profile long` | 1.25 | 1.112, 1.113§ | 1.007 / 1.006 | **1.450** | |
| `topology/uneven-racks` | 1.25 | 1.124, 1.132, 1.114 | 1.021 / 1.029 | 1.128 | |
| `topology/rack-pool --size 50MB` | 4.68 | 4.34 | **1.103 / 1.091** | **5.76** | |
| `thousand` | 1.22 (`wide` + 10%) | 1.168, 1.169, 1.181§ | 1.044 / **1.072** | **1.272** | |
| `peers/paused-gateway` ‡ | 1.3 | 1.130, 1.123, 1.086 | 1.010 / 1.007 | | 2.051, 2.055, 2.050 |

- A rack that holds the only copy sends at most 1.065 copies (target 1.1).
- The baseline's first runs of `wide` and `long` were the first on a fresh machine, whose host still had to map its memory.
  In that run of `wide` one rack also sent 1.8 copies, an [instability of the baseline](site-scheduler.md). Four earlier runs of `wide` took 1.134 to 1.148.
- `full-rate` on disk is limited by that disk; see the [roofline](#roofline). Its second runs, with one server offline, are the first half of `topology/replacement-server`.
- With one pool per rack, 39 local copies alone take 3.9 floors. The target is 1.2 times that.
- `thousand` has a release of only 50 MB, so control traffic weighs more than on [separate machines](#separate-machines).
- `topology/replacement-server` fills a new server at 5.3 Gbit/s (target 4; baseline 5.0), with under 0.001 copies from outside its rack. With 2 GB at `ca16197`†: **2.7**.

![Progress and link use during one run of wide](images/wide-run.svg)

The chart is `run wide --chart FILE`§†. Its peaks above 100% follow dips, and come from late samples on the shared machine.

## Other distributors and policies

![Floors of each distributor on wide](images/comparison.svg)

`compare wide --repeat 3` runs the first three rows beside rackswarm. The slow arrangements get a smaller release.

| Flags of `run wide` | Floors | Copies into a rack / site |
|---|---|---|
| `--distributor libtorrent-gateway` | [above](#rollout-time) | 1.025 / 2.81 |
| `--distributor libtorrent-random --size 25MB` | 16.8, 17.5, 18.8 | 16.9 / 46 |
| `--distributor http --size 6.25MB` | 100.8, 84.5, 100.9 | 40.0 / 120 |

With the origin at a core and no fault, libtorrent with gateways is about as fast as rackswarm, and loads the site links 2.7 times as much.
[The journal](cross-rack-policy.md) compares the policies on more topologies and under faults.

## Reuse and compression

Floors are those of the whole uncompressed release. The weights are generated Gaussian values. `reuse/rollback` also measures the fix.
"Half" is `--profile long --size 500MB --uplink-rate 100Mbit`, with up to three labs at once.

| Scenario | Target | `wide` | Copies into a rack | `long` | Baseline, `wide` / `long` | libtorrent, `wide` |
|---|---|---|---|---|---|---|
| `reuse/bf16` | 0.85 | 0.744, 0.747, 0.744 | 0.684 | 0.727 | 0.833 / 0.758 | 1.124 |
| `reuse/fp16` | 1.0 | 0.951† | 0.864 | 0.924, 0.917§, 0.924§†; half **1.224**† | – / **1.676** | |
| `reuse/fp32` | 1.0 | 0.948† | 0.857 | 0.906§, 0.913§†, 0.925§†; half **1.144**† | – / 0.944 | |
| `reuse/fix` | 0.10, 0.03 copies | **0.146, 0.103**, 0.092§ | **0.044, 0.036, 0.033**§ | 0.059§; **0.317 to 0.333**§† (four runs); half **0.117**† | **0.110** / 0.058 | 0.138, 0.140, 0.155 |
| `reuse/rename` | 0.06, 0.005 copies | 0.011† | 0.001 | half 0.015† | – / 0.011 | 1.124 |
| `reuse/config` | 0.06, 0.005 copies | 0.012† | 0.001 | half 0.013† | 0.016 / – | 0.110 |
| `reuse/fix-mid-rollout` ‡ | 1.25 | 1.148 | 1.046 | 1.171§†, 1.203§†; half **1.307**† | 1.200 / – | |
| `reuse/rollback` | No piece | 0.006, 0.004 | under 0.001 | 0.002§, 0.003§† | 0.005 / 0.002 | |

The time of the fix measures the machine: on `wide`, 480 agents copy and hash 48 GB on 23 to 29 of its 32 cores. With `--uplink-rate 10Mbit` it takes 0.056 floors§
and **0.034** copies, and with `--servers-per-rack 10`, **0.111**§† and **0.035**. On `long` it takes 0.021 copies.
The shared machine is slow to provide fresh memory, and the baseline takes as long there (0.329 on `long`).
On `full-rate` with 1 GB in 1 MiB pieces, nine nodes copy through one disk, and it takes 0.76 floors (`ca16197`†).

An incompressible release takes 1.059, 1.068 and 1.062 floors, and 1.061, 1.070 and 1.063 with `--agent-arg=--no-compression`
(target: at most 2% slower; 16 servers in 2 sites, 50 MB at 20 Mbit, `356172c`†).

The codec alone†, on 64 KiB pieces, as [first committed](piece-codec.md): `go test ./internal/format/codec -bench Codec -cpu 1 -weights 'DIR/*.onnx'`.
No trained bf16 model and no large speech model was measured.

| Data | Kind | Encoded size | Encode / decode, MB/s per core |
|---|---|---|---|
| Random bytes | Generated | 1 (sent raw) | 66,000 / – |
| bf16 | Generated | 0.670 | 970 / 1,800 |
| fp16 | Generated | 0.844 | 1,110 / 1,770 |
| fp32 | Generated | 0.835 | 1,580 / 2,710 |
| ISNet fp16, 88 MB | Trained | 0.861 | 1,150 / 1,880 |
| ISNet uint8, 44 MB | Trained | 0.704 | 700 / 1,080 |
| Silero VAD v6 fp32, 2.3 MB | Trained | 0.850 | 800 / 1,770 |
| openWakeWord embedding fp32, 1.3 MB | Trained | 0.866 | 1,110 / 2,340 |

[The journal](piece-cuts.md) has the reuse of each way to cut pieces, for each model format.

## Faults

Times are those of the healthy servers. `long` is "half", as above. "Added" and "slowdown" compare with one control run, and include its noise.

| Scenario in `faults/` | Target | `wide` | `long`† |
|---|---|---|---|
| `senders-throttled` | 1.3; the last 2% adds 2 s | 1.145; +0.4 s, and 1.169§; +1.4 s | 1.175; +1.3 s |
| Their recovery | 0.05 copies into a rack | 0.000, 0.000§ | **0.153** |
| `senders-paused` | 1.3; the last 2% adds 2 s | 1.132†; −8.6 s, after a slow control run | 1.172; −0.1 s |
| Their recovery | 0.05 copies into a rack | 0.004† | 0.001 |
| `scheduler-killed` | 1.3; 1.2 copies into a rack | 1.133†; 1.029 | 1.113; 1.007 |
| `scheduler-paused` | The same | 1.126†; 1.024 | 1.133; 1.015 |
| `scheduler-throttled` | The same | 1.122; 1.028 | 1.124; 1.010 |
| `uplink-half` | Slowdown 1.05 | 0.983† | 0.999 |
| `uplink-tenth` | Slowdown 1.05 | **1.110**, **1.067**§; within the limit§† | 0.946 |
| `site-link-cut` | 1.3 | **1.556**†, 1.134§, 1.119§† | 1.195 |
| `site-isolated` | Resumes in 5 s; 1.15 copies into the site | 0.7 s†; 1.039 | 2.2 s; 1.010 |
| `peer-wrong-bytes`, `peer-stall`, `peer-false-holdings` | 1.3 | 1.127§†, 1.131§†, not run | 1.179, 1.163, 1.184 |
| `disk-full`, `disk-read-only`, `disk-slow` | 1.3 | | 1.134, 1.161, 1.144 |
| `trackers-down` | 1.3 | 1.112§† | 1.232 |
| `rack-killed` | 1.15 copies into the rack | | 1.016 |
| `damaged-download`, `abandoned-upload`, `clock-skew` | 1.3 | | 1.089, 1.075, 1.080 |
| `urgent-fix` | 1.3 | | 1.173 |
| `combined` | 1.5 |  | 1.278 |

In the slow run of `site-link-cut`, the origin's own site stalled too, and so did the lab's sampler, which points to the shared machine.

## Caps and competing traffic

`operations/bandwidth-cap`†. Use is a share of the uplink rate, and must be within 5% of the cap. The competing flow crosses the same uplink, whose queue holds 50 ms.

| Cap | Use, `wide` / `long` | Competing round trip on `wide`, p50 / p99 | On `long` |
|---|---|---|---|
| 0.5 | 0.484 / 0.480 | 0.2 / 34 ms | 0.1 / 1.3 ms |
| 0.5, while every scheduler fails over | 0.488 / 0.484 | 0.2 / 32 ms | 0.2 / 0.5 ms |
| 0.25 | 0.243 / 0.240 | 0.2 / 13 ms | 0.1 / 2.4 ms |
| None | 0.953 / 0.954 | 31 / 52 ms | 32 / 52 ms |

On `long`, `operations/site-link-cap` uses 0.160 under a cap of 0.167, and `operations/pause` leaves under 0.001.

## Separate machines

One agent per virtual machine, [run with `rackswarm-lab machines`](../docs/lab.md#separate-machines) and `--uplink-rate 100Mbit --size 2GB --mtu 8950`. A floor is 160 s.
At that MTU headers cost 1.007 floors, not 1.046. The machines are AMD EPYC with one core and 4 GiB per server, 2 to 4 cores for the other roles,
ext4 on virtual disks, and round trips of about 2 ms. The larger fleet adds
`--set topology.sites=4 --set topology.racks_per_site=6 --set 'topology.rack_sizes=[41,40,41,40,40,41,40,40]'`.

| Servers (machines) | Commit | Scenario | Median / last, s | Floors | Copies into a rack / site | Tracker |
|---|---|---|---|---|---|---|
| 480 (499) | `ee86501` | `wide` | 163.6 / 164.1 | 1.026 | 1.004 / 1.011 | 0.038 core, 45 MiB |
| 480 (499) | `ee86501` | `faults/combined` | 167.4 / 170.8 | 1.068 | 1.018 / 1.027 | Killed |
| 969 (1,000) | `7db84d1` | `thousand` | 164.3 / 165.2 | 1.032 | 1.006 / 1.021 | 0.035 core, 0.019 idle, 69 MiB |
| 969 (1,000) | `7db84d1` | `faults/combined` | 168.3 / 168.8 | 1.055 | 1.020 / 1.035 | Killed |

A new record reached all 970 nodes within 0.18 s of the first, and within 1.3 s behind the cut site link.
The paused servers of `faults/combined` caught up within 24 s, without a tracker.

## CPU and memory

| Process and case | Target | Measured |
|---|---|---|
| Busiest agent, `full-rate --storage tmpfs` | 0.6 core, 256 MiB | 0.585, 0.560, 0.560, 0.572§ core; 125, 129, 130, 96§ MiB (172 MiB on disk) |
| The same with 2 GB ‡ | 0.6 core | **0.663, 0.608**, 0.556 core |
| Agent in a single rack, 2 GB / 8 GB in 1 MiB pieces (`dd2988f`†) | Flat memory | 112 / 118 MiB |
| All processes, `wide` | | 7.7, 8.2, 7.4 cores; baseline 11.7, 13.9, 12.7 |
| Idle agent, `operations/idle`† | 0.2% of a core, 40 MiB | Mean 0.05% and 28 MiB before a rollout. After it, 0.10% on `wide` and **0.21%** on `long`; resident size was not measured then. |
| Idle agent, 969 machines | 0.2% of a core | Mean 0.09%. **13 agents** used more, up to **1.1%**. |
| Tracker, `thousand` | 0.1 core; 0.02 idle | 0.019, 0.018; idle 0.009, 0.005 |

The tracker alone, with 1,000 real sessions that report simulated downloads (`f6f1404`†): `go test ./test/e2e -run '^$' -bench TrackerLoad -benchtime 1x`.

| Quantity | Target | Measured |
|---|---|---|
| Cores in a rollout, with `status --watch` | 0.1 | 0.041, 0.037, 0.034 |
| Cores when idle | 0.02 | 0.009, 0.009, 0.007 |
| Resident, MiB | | 74, 75, 77 |
| A new record is verified and synced by every node, s | 1 | 0.28, 0.35, 0.29 |
| From an empty restart until every node is listed, s | | 3.1, 2.7, 2.9 |
| `status`, ms | | 61, 53, 56 |

## Publishing and storage

`go test ./test/e2e -run '^$' -bench Publish -benchtime 1x -count 3` (`f6f1404`†), with the origin on the same disk:

| Release | Until the upload starts, s | Until it is durable and committed, s |
|---|---|---|
| 100 MB in 10 files | 0.06, 0.05, 0.06 | 0.17, 0.16, 0.17 |
| One 4 GB file, cached | 0.41, 0.33, 0.62 | 7.7, 6.1, 9.5 |
| One 4 GB file, not cached | 2.0, 2.6, 1.8 | 5.6, 4.5, 3.7 |
| 100,000 files of 2 kB | 2.0, 2.6 | 10.0, 15.6 |

`go test ./internal/core/storage -run '^$' -bench 'Download|InstalledRelease' -benchtime 1x` (`ee86501`†), as ranges of three runs:

| Download into the store | Time, s | Last piece to activation, ms | Heap without the manifest, MiB |
|---|---|---|---|
| One 2 GiB file | 2.03–2.32 | 6–12 | 0.1 |
| The same without fanotify | 3.20–3.95 | 914–1,741 | 0.1 |
| 60,000 pieces of 4 KiB | 0.79–0.87 | 6–37 | 1.7 |
| 600,000 pieces of 4 KiB | 7.7–8.2 | 8–14 | 12–16 |
| 10,000 files of 4 KiB | 1.63–1.72 | 110–123 | 6 |
| 100,000 files of 4 KiB (one run) | 17.1 | 1,163 | 34 |

On 2 GiB that are not cached, a restart hashes 1.22–1.32 GB/s, `verify` 1.18–1.43 GB/s, and a 2% fix is copied at 1.09–1.13 GB/s. Renamed files take 7–14 ms.
A manifest of 60,000 pieces has 2.2 MB and parses in 28 ms. One of 600,000 pieces in 100,000 files has 25.6 MB and takes 372 ms
(`go test ./internal/format/manifest -run '^$' -bench Parse -benchtime 3x`).

## Roofline

| Resource | Limit | Reached |
|---|---|---|
| Uplink | A 1,514-byte frame carries 1,448 bytes, so 1.046 floors. Plain TCP reaches that in the lab's link check. | `wide` takes 6% longer: about 2% is control traffic and duplicates, and the rest is time in which an uplink is not full. |
| Site link | One copy at twice the uplink rate: 0.52 floors | Not the limit |
| Agent CPU | SHA-256 costs 0.8 s/GB, and TLS 1.8 s/GB to receive and send once. At 1 Gbit/s that is 0.31 core. | The busiest agent uses 1.8 times that. Its figure includes file writes, sending more than one copy, and the lab's packet forwarding. |
| A server's disk | 120 MB/s at 1 Gbit/s | The store writes about 1 GB/s. |
| The disk of `full-rate` | Nine nodes write 45 GB. Nine `dd oflag=direct conv=fsync` need 50 s for that, or 1.25 floors. | 1.48 and 1.58 floors |

## 60 GB (extrapolated)

A line through the median times at two sizes separates the costs. A floor is 480 s. No 60 GB rollout was measured.

| Scenario | Smaller size, s | Larger size | Fixed cost | Cost per floor of bytes | 60 GB at 1 Gbit/s |
|---|---|---|---|---|---|
| `full-rate --storage tmpfs` ‡ | 17.38, 17.28, 17.52 with `--size 2GB --set 'release.piece_size="1MiB"'` | 5 GB | 0.1 s | 1.078 (8.6 s/GB) | 517 s = 8.6 min |
| `wide` ‡ | 22.34, 22.39 with `--size 50MB` | 100 MB | 0.3 s | 1.104 | 530 s = 8.8 min |

Both hash a cached source. Reading 60 GB from a disk first adds 26 to 38 s at the rates above.

## Simulated

[The simulator](../docs/simulator.md) models no CPU, disk or hashing. Each row is one seed of `rackswarm-lab simulate wide` with these flags.
A shape is `--set topology.sites=S --set topology.racks_per_site=R`, with 40 servers per rack.

| Case | Flags | Commit | Target | Floors |
|---|---|---|---|---|
| 480 servers, 60 GB | `--size 60GB --uplink-rate 1Gbit --site-round-trip 40ms --timeout 20m` | `af4d568` | | 1.064 (510 s) |
| 10,000 servers as 25 × 10, and as 10 × 25 | `--uplink-rate 200Mbit --size 1GB --set 'release.piece_size="512KiB"'` | `8871387` | 1.25 | 1.227, and 1.235 |
| The same at 20 Mbit with 100 MB | | `7db84d1` | 1.25 | **1.297**, and **1.768** |

The next bottleneck is the control traffic of a site's members, which crosses the uplink of the scheduler's rack.
After it comes uplink egress: with 25 racks in a site, each must send 0.96 copies.
