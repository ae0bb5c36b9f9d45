# The runs of the third and fourth versions

These runs end before BLAKE3, detached payloads and scheduling groups, and their commands and targets are those of their commits. [The benchmarks](../docs/benchmarks.md) have the current figures, and define floors.
"Current" is the commit that a section names, and "previous version" is `677a807`, whose runs alternate with it unless stated. A range covers three runs, a single value is one, and **bold** values miss their target.
Figures are measured on AMD EPYC virtual machines unless labelled, and weights are generated.

## Cost of the safety checks

`rackswarm-lab run SCENARIO` on 32 idle cores, in alternating runs of `055c52a` and the third version, `8f8b83b`. Values are floors, and copies are the most into any rack / any site.

| Scenario | Current | Third version | Copies (third version) |
|---|---|---|---|
| `thousand`: 1,000 servers | 1.193, 1.205, 1.205 | 1.251, 1.209, 1.225 | **1.06 / 1.13** (1.05 / 1.10) |
| `delta/light --profile long --size 500MB`: the new bf16 model | 0.753, 0.755, 0.757 | 0.754, 0.755, 0.750 | 0.68 / 0.68 (0.68 / 0.68) |
| The same: its light fine-tune | 0.354, 0.352, 0.354 | 0.354, 0.352, 0.353 | 0.31 / 0.30 (0.31 / 0.30) |
| `faults/combined --profile wide`, at `653d328` on a contended host | 1.435, 1.158, 1.157 | 1.252, 1.199, 1.182 | 1.05 / 1.07 (1.06 / 1.09) |

These links are slower than 1 Gbit/s, so they do not show the cost of the publisher's second hash.

## Idle links

`rackswarm-lab run SCENARIO` on 32 idle cores, at `2e19a10`. Each version ran in its own commit's lab. Every server's bytes were correct in every run, and no promise was broken.
Copies are the most into any rack / any site in any run, and cores are the fleet's median. The last two scenarios ran at the same time.

| Scenario | Target, floors | Current | Previous version | Copies (previous) | Cores (previous) |
|---|---|---|---|---|---|
| `wide`: new bytes, 480 servers | 1.14 | 1.118, 1.122, 1.114 | 1.187, 1.104, 1.103 | 1.02 / 1.02 (1.03 / 1.09) | 9.0 (8.6) |
| `delta/light --size 50MB --uplink-rate 10Mbit`: its new bf16 model, 480 servers | | 0.766, 0.768, 0.766 | 0.754, 0.755, 0.770 | 0.69 / 0.71 (0.69 / 0.71) | 8.1 (7.7) |
| The same: its light fine-tune | 0.36 | **0.364**, 0.359, **0.361** | 0.367, 0.348, 0.349 | 0.32 / 0.33 (0.31 / 0.32) | 15.2 (14.8) |
| `long --size 500MB --uplink-rate 100Mbit`: 36 servers | 1.14 | 1.088, 1.090, 1.086 | 1.120, 1.108, 1.116 | 1.01 / 1.01 (1.01 / 1.01) | **5.1** (3.6) |
| `network/origin-one-uplink --profile long`, with the same size and rate | 1.20 | **1.245, 1.248, 1.214** | 1.162, 1.146, 1.241 | 1.01 / 1.01 (1.01 / 1.02) | **5.7** (3.5) |

The target for cores is at most 25% above the previous version. The whole machine used at most 17.7 cores.
The previous version's 1.187, with its 1.09 copies, was the first run on a new machine and took twice the usual CPU time; its other runs sent at most 1.03 copies into a site.

Other deltas, on 32 idle cores, without runs of the previous version. The `wide` fleets used 28 to 31 cores, so their times measure the machine.

| Scenario | Commit | Target, floors | Current | Copies into a rack |
|---|---|---|---|---|
| `delta/light --profile long` | `8c784f8` | 0.36 | 0.346 | |
| `delta/retrained --profile long` | `8c784f8` | 1% above `3abcfed`, which took 0.726–0.744 | **0.740–0.743**: 1.1% above, by medians | |
| `delta/staged --size 50MB --uplink-rate 10Mbit`, on `wide` | `abf847d` | 0.125 | **0.30** | 0.127 |
| `delta/staged-missing`, likewise: servers with / without the checkpoint | `abf847d` | 0.125 / 0.57 | **0.19** / **0.66** | 0.114 / 0.50 |

### Faults and topologies

`rackswarm-lab run SCENARIO --servers-per-rack 4 --size 60MB`: 48 servers in 12 racks at 20 Mbit, six labs at a time on 32 cores, in alternating runs of `94bdf64` and `8f8b83b`.
Values are floors, and bold ones exceed the scenario's limit.

| Scenario | Current | Third version |
|---|---|---|
| `wide` | 1.12–1.14 | 1.12–1.14 |
| `faults/scheduler-killed` | 1.17–1.18 | 1.17–1.26 |
| `faults/scheduler-paused` | 1.19–1.22 | 1.20 |
| `faults/site-link-cut` | 1.12–1.13 | 1.13–1.15 |
| `faults/rack-killed` | 1.16–1.18 | 1.16–1.19 |
| `faults/trackers-down` | 1.14–1.18 | 1.13–1.16 |
| `faults/combined` | 1.19–1.26 | 1.20–1.27 |
| `topology/chain` | 1.20–1.21 | 1.21–1.23 |
| `topology/uneven-chain` | **1.29**, 1.23, **1.33** | 1.22–1.26 |
| `topology/origin-in-rack`, with 1.09 to **1.12** copies out of a rack | **1.20–1.21** | 1.22 |
| `network/origin-one-uplink` | **1.24–1.25** | 1.23–1.25 |
| `network/star-leaf`, which sends one copy into the hub, and up to 1.36 out of a rack | 1.49–1.51 | 1.49–1.52 |

With all but one server of each rack at 2% of the uplink, the healthy ones took 1.40 to 1.46 floors, and 1.6 copies entered a site. That is three runs on a shared machine of
`rackswarm-lab run faults/rack-peers-throttled --servers-per-rack 5 --size 50MB --set topology.sites=2 --set topology.racks_per_site=2`.

### Copies into a site

The most copies into any site, transit included, with scaled-down links and several labs at a time on 32 cores. The target is 1.10.
The last row is at `d285d95`, and the others precede the scheduler's last tuning.

| Scenario | Current | Previous version |
|---|---|---|
| `topology/uneven-chain` | about 1.02 | 2.13–2.72 |
| `network/star-leaf` | about 1.03 | 1.99–2.12 |
| `network/stalled-agents` | 1.04–1.06 | 1.08–1.29 |
| `network/slow-uplinks --servers-per-rack 4 --size 12MB`: 100 servers on a ring; 1,000 were not run | **1.15–1.16** | 1.13–1.15 |

## Beside a service's traffic

`rackswarm-lab run SCENARIO --size 500MB --set topology.sites=1 [--queue 5ms]`: 9 servers in 3 racks at 200 Mbit, with 300 to 500 MB, on 8 cores, at `0ccfdec`.
The first row has all 12 racks of `long`, on 32 idle cores, at `97f0e21`. `service/peak` sends audio streams at 20% of each uplink, and one 2 MB upload a second.
A cell is the streams' added p99 latency in ms / the uploads' median slowdown / floors of the spare capacity.

| Scenario | Target | Current | Previous version |
|---|---|---|---|
| `service/peak`, 30 ms queue | 10 / 1.5 / 1.15 | **10.7**, 2.3, 8.5 / **1.65–1.69** / 1.12–1.13 | 14–18 / about 4.6 / 1.11–1.12 |
| The same, 100 ms queue | 10 / 1.5 / 1.15 | **16, 21**, 6 / **1.61–1.64** / about 1.10 | 147–269 / 8.8–9.9 / about 1.08 |
| The same, 5 ms queue | 10 / 2 / 1.15 | **22, 29**, 9 / **3.2–3.8** / 1.10–1.11 | 22–57 / 3.9–4.8 / 1.08–1.09 |
| `service/heavy`: streams at 50% | 20 / 2 / 1.30 | at most 5 / 1.60–1.66 / 1.14–1.15 | 43–65 / 3.8–4.7 / 1.12–1.13 |
| `service/outbound` | 20 / 2 / 1.30 | at most 6 / 1.21–1.29 / 0.82–0.83 | 13–21 / 2.8–3.4 |
| `service/site-link`: 2 sites, 40 ms apart | 20 / 2 / 1.30 | **23, 77**, 16 / 1.68–1.82 / 1.15–1.16 | 19–21 / 1.8–2.0 / 1.14–1.21 |
| `service/surge`: from 2 s after the load doubles and the schedulers are killed | 20 / 2 | 0, **47**, 10 / **2.1–2.6** | 45–63 / 3.7–5.6 |
| `service/peak` at 20 Mbit, 30 ms queue; 3 servers per rack against 40, not alternated | 10 / 1.5 | **247** / **3.3** | 229–255 / 3.3–3.6 |

libtorrent over uTP yields more and is much slower: −2, 11, 13 / 1.22–1.37 / 1.82–2.01 with a 30 ms queue (one site, a busy machine, not alternated).

At 1 Gbit/s with a 30 ms queue, in five runs of `8f8b83b` on one machine, the uploads took **4.8 to 7.3** times as long (previous version: 8 to 25). The streams' p99 was 10 to 13 ms with 8 servers, and **39 to 45** ms with 40.
The lab's idle links pass a burst of 10 ms at once, which [about doubles](bugs/rollout-slows-short-uploads.md) that ratio.
With 9 servers on separate machines, two runs of an earlier commit gave **29–64** / **3.8–4.0** / 1.10–1.12.

## Impaired paths

The same command, machine and commit, `0ccfdec`. Values are floors.

| Scenario | Target | Current | Previous version |
|---|---|---|---|
| `network/connection-policer`: a tenth of an uplink for each connection | 1.20 | 1.19, **1.25, 1.22** | 4.1–4.2 |
| `network/host-pair-policer`: a fifth for each pair of hosts | 1.20 | 1.13–1.14 | 1.13–1.20 |
| `long` with 2 sites, 40 ms apart, at 100 Mbit | 1.14 | about **1.18** | 1.09–1.11 |
| `network/light-loss`: the same with 0.1% loss | 1.40 | 1.14–1.20 | 1.12–1.19 |
| `network/heavy-loss`: the same with 1% loss | 1.40 | 1.17–1.29 | 3.9–5.6 (200 MB, not alternated) |
| `network/late-sites`: 4 sites at 50 Mbit | 1.20 | **1.21**, 1.20, 1.17 | 1.25–1.32 |
| `service/greedy`: an unlimited TCP flow on each uplink, 30 ms queue | 4 | 2.64, 3.15, 2.61 | 1.6–1.8, without yielding |

One run of `service/greedy` at `97f0e21` exceeded **4.4**. With a 100 ms queue it timed out at an earlier commit, and was not repeated.

## A rack of 40 machines at 1 Gbit/s

Each server has 4 cores and its own disk, and the origin's machine has 8 cores.

New bytes, in floors: `rackswarm-lab machines run full-rack --mtu 8950`, 2 GB, at `0ccfdec`, with a new fleet for each run.

| Path | Target | Current | Previous version |
|---|---|---|---|
| Unimpaired | 1.15 | **1.26**, 1.14, 1.09 | Unfinished after 1.6 in all three runs, at about 470 Mbit/s |
| 40 ms, and 1% loss in both directions | 1.40 | 1.38, **1.46**; 1.30 in a run that lacks some servers' records | Unfinished in one run, at about 50 Mbit/s |

Deltas: `rackswarm publish --wait` of 10 GB of bf16 from tmpfs, at `b9483cf`, with an MTU of 60,000. `publish`, the origin and the tracker share one machine. A floor is 80 s. Versions were not alternated.

| Release | Share of bytes sent | Target, floors | Current | Previous version | 60 GB, extrapolated |
|---|---|---|---|---|---|
| A new model | 0.67 | | 0.71, 0.71, with `--stage` | 0.71 | 5.7 min |
| A light fine-tune without low-rank structure | 0.30 | 0.40 | **0.45** | 0.77 to 0.88, measured earlier on other machines | 3.6 min |
| A merged LoRA of rank 16 | 0.23 | 0.15 | **0.49** | Not run | 3.9 min |
| The same with `--piece-size 4MiB` | 0.10 | 0.15 | **0.37** | Not run | 3.0 min |
| A heavy fine-tune whose 95% checkpoint is staged | 0.088 | 0.125 | **0.32, 0.34, 0.36** | 0.67, sending 0.49 of the bytes | 2.7 min |

The hosts' cores limit the last row: the origin's machine allows 0.18 floors, and the slowest server 0.22 to 0.26 ([roofline](delta-roofline.md)).
In its third run the checkpoint was active, and in no run did the disks hold an older release too. All 40 servers' files were compared after one of those runs and after a light fine-tune, and were equal.
An agent's peak memory was 201 MiB with the checkpoint and 239 with the light fine-tune; the target is 256. Agents have since gained a [heap limit](bugs/delta-rollouts-exceeded-agent-memory.md).
With it, a LoRA of 1 GB on four servers of one machine took 213, 204 and 253 MiB with pieces of 1, 4 and 16 MiB (one run each).

## Delta ratios

The share of a release's bytes that crosses an uplink, for bf16 in 1 MiB pieces. The ratios come from small, briefly trained models and from generated weights; no large model was measured.
The gain depends on how a model was trained, and `publish --dry-run` estimates it for yours. The table above has the generated weights.

`go test ./internal/format/deltacodec -bench Delta -base FILE -successor FILE`, with the ranks that four cores allow. Parentheses give the ratio without the [low-rank term](low-rank.md), which is the previous version's encoding.

| Successor | Speech model: 2.7 MB of tensors, width 1,024 | Text model: width 256 |
|---|---|---|
| Light fine-tune; the speech model's target is 0.22 | 0.188 (0.283) | 0.250 (0.298) |
| Merged LoRA | 0.069 (0.354) | 0.155 (0.419) |
| Heavy fine-tune | 0.319 (0.392) | |
| Heavy fine-tune, against its staged checkpoint | 0.076 (the same, but a staged release was never a base) | |

File formats, by `publish --dry-run --piece-size 1MiB` on the speech model. The edits shift the header, add rows, or renumber or swap tensors; the target is 0.03 above the unedited file.

| Format | Light fine-tune | With edits | With edits, previous version | Merged LoRA |
|---|---|---|---|---|
| safetensors, ONNX | 0.179 | 0.177 to 0.180 | Up to 0.52 | 0.075 |
| HDF5 | 0.208 | 0.188 to 0.227 | Up to 0.56 | 0.127 |
| msgpack | 0.263 | 0.203 to 0.264 | Up to 0.67 | 0.183 |

Codec speed in MB/s, encoding / decoding, on one shared Zen 5 core, with each piece's shortest time. The target is 350 / 700. [The journal](delta-codec.md) has the portable kernels, which are about seven times slower.

| Speech model | AVX2 | AVX-512 |
|---|---|---|
| Checkpoint, median of three | 815 / 1,216 | 1,007 / 1,414, before the last tuning |
| Merged LoRA | 447 / 886 | 529 / 851 |
| Light fine-tune | **331** / **695** | 385 / 807 |

## Publishing and local work

One server on loopback: `go test ./test/e2e -run '^$' -benchtime 1x -bench NAME`. Values are seconds.

| Case | `NAME` and machine | Target | Current | Previous version |
|---|---|---|---|---|
| 4 GB to the origin | `Publish/4GB$`, 32 idle cores | 4 | 1.78–1.92 | 2.39, 2.47, 5.76 |
| 2 GB of weights to the origin | [Plain commands](upload-roofline.md), 4 cores on each side | 2 | **2.11–2.38** | 1.63–2.23 |
| The same through a 1 Gbit port, with the checkpoint staged | The same | | 3.1–3.7 | 10.9–11.0 |
| 1.5 GB from a directory or a file, under a 1 Gbit cap | `Source`, busy cores | | 12.8 | Not run |
| The same from `s3://`, 30 ms away at 1 Gbit | The same | 1.1 times a directory | 13.3 | Not run |
| The same from `hf://`, `oci://` or `https://` | The same | 1.1 times a directory | 13.2–13.4 | Not supported |
| The same from an rclone mount, which is [read twice](../docs/publishing.md#changes-during-a-publication) | The same | 1.1 times a directory | **25.0–25.2** | Not run |
| 66,000 identical files of 8 KiB | `Identical/8192`, tmpfs, 12 cores | | 7.8, 7.8, 11.0 | 7.0–9.1, not alternated |

A download is not reread. `delta/full-rate` with one server and 2 GB took 0.371, 0.336 and 0.340 floors, against 0.341 and 0.339 with `--skip-rehash`, whose third run timed out (at `b9483cf`; the target is 0.40).

## Trackers

On a busy machine, with three runs of each version. The journal has the methods for [commands](one-history.md) and [load](status.md).

| Quantity | Benchmark | Target | Current | Previous version |
|---|---|---|---|---|
| Median `rollback` with three trackers 80 ms apart, beside the leader | `Commit` in `test/order` | 0.5 s | 0.30–0.31 | 0.22–0.23 |
| The same beside a follower | The same | 0.5 s | about 0.39 | 0.22–0.24 |
| Cores for 1,000 nodes that download | `TrackerLoad` in `test/e2e` | 0.1 | 0.055–0.060 | 0.046–0.057 |
| Cores for 1,000 nodes that activate | The same | 0.1 | 0.081: one run on 12 idle cores | 0.064–0.070 |

## Real size, simulated

`rackswarm-lab simulate SCENARIO --size 60GB --uplink-rate 1Gbit --servers-per-rack 3 --timeout 1h` runs the scheduler in [virtual time](../docs/simulator.md). Values are floors.

| Scenario | Target | Current | Seeds and commit |
|---|---|---|---|
| `topology/chain` | 1.10 | 1.054 | The mean of three, at `d4b6ae8` |
| `topology/origin-in-rack` | 1.10 | 1.059 | The same |
| `network/origin-one-uplink` | 1.10 | 1.049 | The same |
| 100 racks of one server, in 10 sites | 1.10 | 1.049 | One, near `5188bb4` |
| `wide` | | 1.048 | The same |
| `topology/uneven-chain` | | 1.123 | The same |
| `network/star-leaf`, where one copy into each site needs 1.33 | | 1.398 | The same |

In earlier simulations, the previous version took 1.14 to 1.19 for the first four rows, and 1.06 for `wide`.

On 80 generated networks that were not used for tuning, a rollout took a median of 1.07 times the [bound](../docs/lab.md#metrics-and-checks) with one copy into each site, and 1.12 at the 95th percentile.
One network took **1.44**, against a limit of 1.25 (`rackswarm-lab sweep --first-seed 7001 --count 80`, with 1 to 3 servers per rack and 256 KiB pieces, at `d285d95`).
