# The runs of the second version

These runs end at `677a807`, and their commands and targets are those of that commit. None describes later code: [the benchmarks](../docs/benchmarks.md) have the current figures.

Times run from the start of `publish` to the last activation, with default settings. A **floor** is the time of one copy of the release through a rack uplink:
8 minutes for 60 GB at 1 Gbit/s. Packet headers alone cost 1.046 floors at the usual MTU. A cell is the median and range of three measured runs, unless it says otherwise.
**Bold** values miss their target. "First version" is commit `3abcfed`, and libtorrent 2.0.8 has [one gateway per rack](../docs/lab.md#other-distributors).
Weights are generated to match the delta sizes of a small trained model. The machines are AMD EPYC virtual machines.

`sudo test/benchmark.sh '' --baseline OLD_BINARY` runs the single-machine scenarios. [The first version's runs](first-version-runs.md) precede these.

## Networks, with scaled-down links

`rackswarm-lab compare SCENARIO --profile long --size 500MB --uplink-rate 100Mbit`: 36 servers on 8 cores, with the distributors alternating. Values are floors.

| Scenario | Target | rackswarm | First version | libtorrent |
|---|---|---|---|---|
| `long` | | 1.11 (1.11–1.11) | 1.09 (1.08–1.10) | 1.11 (1.10–1.11) |
| `network/origin-one-uplink` | 1.20 | 1.19 (1.17–1.20) | 6.03 (5.89–6.08) | 1.61 (1.60–1.61) |
| `network/origin-two-uplinks` | 1.15 | 1.13 (1.13–1.27) | 2.99 (2.89–3.13) | 1.13 (1.11–1.14) |
| `network/slow-ports` | 1.30 | 1.10 (1.09–1.12) | 2.14 (2.11–2.15) | 2.18 (2.16–2.31) |
| `network/sole-holder`, 125 MB, in floors of the port | 1.35 | 1.30 (1.29–1.32) | 2.63 (1.81–2.89) | |
| `network/star-leaf` | 1.25 | **1.27** (1.22–1.29) | 1.46 (1.45–1.46) | |
| `network/stalled-agents` | 1.63 | 1.39 (1.32–1.39) | 1.48 (1.48–1.49) | |
| `topology/origin-in-rack` | 1.12 | **1.14** (1.14–1.15) | 1.10 (1.10–1.10) | |
| `topology/chain` | 1.16 | **1.18** (1.17–1.19) | 1.14 (1.13–1.15) | |
| `topology/ring` | 1.12 | **1.13** (1.12–1.15) | 1.10 (1.09–1.12) | |

Each rack received at most 1.04 copies, and each site at most 1.07, except the star's hub with 1.96. libtorrent sent 2.6 to 2.9 into a site. The slowest origin sent 1.09 copies.

With 480 servers on 32 idle cores, `wide` took **1.10** (1.10–1.10) against a target of 1.08, and the first version 1.10 (1.10–1.11).
With two such fleets on the machine, `network/origin-one-uplink` took **1.21 and 1.24**, and `network/origin-two-uplinks` **1.17 and 1.25**.
At half the size and rate, in one run each, `delta/light` took 0.36, `channels/urgent` **0.063** (target 0.05), and `network/stalled-agents` 1.44, with **1.11** copies into a rack and **1.23** into a site.

On 200 generated networks that were not used for tuning, a rollout took a median of 1.07 times the [bound](../docs/lab.md#metrics-and-checks), 1.10 at the 95th percentile, and at most 1.21
(simulated: `rackswarm-lab sweep --first-seed 5001`, before the scheduler's last tuning).

## Fine-tuned models, with scaled-down links

The same command with `--size 300MB --uplink-rate 60Mbit`. The 36 servers together decode more than 8 cores can, so most of these runs measure the machine.

| Scenario | Target | rackswarm | Copies into a rack | Cores | First version |
|---|---|---|---|---|---|
| `delta/light` | 0.36 | **0.54** (0.44–0.57) | 0.32 | 7.3 | 0.75; libtorrent 1.29 |
| `delta/heavy` | 0.57 | 0.57 (0.57–0.57) | 0.51 | 6.4 | 0.74 |
| `delta/continued` | 0.64 | **0.70** (0.69–0.75) | 0.57 | 7.1 | 0.74 |
| `delta/int8` | 0.31 | **0.70** (0.62–0.72) | 0.26 | 7.4 | 1.01 |
| `delta/retrained` | 0.75 | **0.77** (0.75–0.79) | 0.69 | 5.4 | 0.74 |

With AVX2, one core decodes about 1,080 MB/s of bf16 and encodes 790; without it, 160 and 100 (best times per piece, in [the journal](delta-codec.md)).

## Full rate, on separate disks

One machine of 8 cores runs `publish --wait` and the origin, and one of 4 cores the agent. They are joined at 1 Gbit/s with jumbo frames, and caches are cold.
Releases have 24 large files. Each run has its own pair of machines, between which one plain TCP connection carried 410 to 1,000 Mbit/s; the slow pairs cause the wide ranges.

| Release | Target | 10 GB, ext4 | 10 GB, XFS | 5 GB, ext4 | First version, 5 GB |
|---|---|---|---|---|---|
| New: first pieces, s | 2 | 0.5 (0.3–0.6) | 0.4 (0.4–0.7) | 0.4 (0.4–0.5) | 6.0 (5.0–7.1) |
| New, floors | 1.10 | 1.05 (1.01–1.09) | **1.29** (1.02–1.36) | 1.03 (1.02–1.91) | 1.19 (1.16–2.14) |
| New, 80 ms away, floors | 1.16 | | | 1.10 (1.10–1.12) | 3.81, one run |
| New bf16, floors | | | | 0.70 (0.69–0.70) | 1.51 (0.87–2.34) |
| Light fine-tune, floors | 0.40 | | | 0.34 (0.34–0.35) | 1.45 (0.76–2.28) |
| One small file with `--base`, s | 2 | 0.2 (0.2–0.3) | 0.2 (0.2–0.3) | 0.2 (0.2–0.4) | 3.6 (3.2–3.7) |
| One shard (2%) with `--base`, floors | 0.05 | 0.037 (0.037–0.039) | 0.050 (0.034–0.050) | 0.030 (0.028–0.044) | 0.19 (0.17–0.21) |
| 2% changed in every file, s | | 10.8 (10.2–12.4) | 6.7 (5.8–7.1) | 5.3 (5.2–6.5) | 28 (23–32) |

For the last row the origin, and a server on XFS, wrote 227 MB of the 10 GB; a server on ext4 copies every changed file. The fine-tune took an agent 1.6 cores and 149 MiB at most.
Extrapolated to 60 GB, new bytes take 8.4 minutes, a light fine-tune 2.7, one shard 18 s, and a change in every file 40 to 65 s.

One real 60 GB release went from `publish` through an origin to one agent in 135 s, on loopback with the source and the agent on tmpfs (one run; 10 GB took 22 s, and 40 GB 91 s).
A 2% shard then took 2.1 s, and one small file 0.6 s. The agent's peak memory was 176 MiB, and the origin's 426 MiB.

## 1,000 machines

One run of `rackswarm-lab machines run delta/combined --uplink-rate 100Mbit --size 1GB --mtu 8950`: 967 servers of one core in 4 sites of 6 racks, 20 to 80 ms apart,
with three trackers and an origin whose port equals a site link. Every server's bytes were correct.

| Release | Floors | Copies into a rack | Busiest tracker, cores |
|---|---|---|---|
| New bf16 | 0.78 | 0.69 | 0.08 |
| Light fine-tune | 0.41 | 0.32 | 0.09 |
| Another, while each tracker and one rack are killed, a site link is cut and a tenth of the servers are paused | 0.43 | 0.32 | **0.12** |

## Commands

Measured on a machine with other load; [the journal](consensus.md) has the method.

| Quantity | Target | Measured |
|---|---|---|
| A commit, with three trackers 80 ms apart | 0.5 s | Medians of 0.25 to 0.37 s; the worst of 140 took **0.54 s** |
| From the leader's death until commands work | 5 s | Median 1.8 s; the worst of 30 took 3.3 s |
| A record reaches 1,000 nodes | 1 s | 0.18 to 0.40 s |

## Delta ratios

These are measured sizes on the wire for bf16; no large speech model was measured.

| Successor | Relative change | Size | Weights |
|---|---|---|---|
| Light fine-tune | 2% | 0.30 | Trained, 3.3 million parameters |
| Merged LoRA | 10% | 0.42 | The same |
| Heavy fine-tune | 19% | 0.49 | The same |
| Continued training | 35% | 0.55 | Generated |
| Retrained, or no base | | 0.67 | Generated |

A light fine-tune gives 0.24 in int8 (trained), and 0.48 in fp16 and 0.65 in fp32 (generated).
