# Which policy moves pieces between racks

## Problem

The lease design needs a scheduler per site, an election and a protocol between sites. A fluid model said that static trees, which need none
of these, come within a few percent of it. That model had no TCP, no announcement delay and no failure detection, so both were built.

## Options

All three share the trading within a rack, the fetch tracking and the transport. Commit `3abcfed` is the last that holds
trees and random, behind `--policy`. They ignored bandwidth caps, so they left the binary.

- **leases**: a site's scheduler assigns every transfer that crosses an uplink.
- **trees** (`internal/swarm/trees.go`, `treeshape.go`): piece *i* belongs to stripe *i* mod 24. Rendezvous hashing gives each stripe a path
  through the racks along the site links, and an importer in each rack, which subscribes to the importer before it. An origin at a core feeds
  each linked site. Each node demotes a peer that lags, fails or is late: a demoted parent is skipped and becomes a leaf, and a standby
  imports for a demoted rack mate. Without an origin the path closes into a ring, so any holder feeds the rest.
  A download that idles for 1.5 s tries random sources.
- **random**: four neighbours anywhere in the fleet.

The leases below are those of [the first scheduler](site-scheduler.md).

## Simulated

Commit 71098c8 (random: 2b1a8d7), `rackswarm-lab simulate SCENARIO --policy POLICY --servers-per-rack 8 --site-round-trip 60ms`. The rows on `long`
and uneven racks keep their own rack sizes. Floors are the range of seeds 1 to 3 (random: seed 1), for the healthy servers.
Copies are the most into any rack / any site; on a chain or ring, a site's figure includes what passes through it.

| Case | Leases, floors | Copies | Trees, floors | Copies | Random, floors | Copies |
|---|---|---|---|---|---|---|
| `wide` | **1.11–1.12** | 1.01 / 1.00 | 1.16–1.17 | 1.01 / 1.01 | 9.4 | 8.0 / 19 |
| `long` | **1.09** | 1.00 / 1.00 | 1.13–1.14 | 1.00 / 1.00 | 4.7 | 3.0 / 7.1 |
| Origin in a rack | **1.19** | 1.01 / 1.01 | 1.41–1.49 | 1.01 / 1.05 | 17.4 | 8.7 / 21 |
| Origin in a rack, on `long` | **1.14–1.15** | 1.00 / 1.00 | 1.20–1.23 | 1.00 / 1.07 | 6.7 | 3.0 / 7.0 |
| Chain | **1.23–1.24** | 1.02 / 1.01 | 1.34–1.35 | 1.02 / 1.03 | 15.9 | 8.2 / 35 |
| Chain, on `long` | 1.19–1.20 | 1.00 / 1.00 | 1.20–1.21 | 1.00 / 1.00 | 9.3 | 3.0 / 12 |
| Ring | **1.15** | 1.01 / 1.00 | 1.22–1.23 | 1.01 / 1.01 | 10.9 | 7.9 / 27 |
| Uneven racks | **1.11–1.12** | 1.01 / 1.00 | 1.16 | 1.01 / 1.02 | 57.5 | 54 / 65 |
| Site link cut | **1.14–1.15** | 1.01 / 1.01 | 1.20 | 1.01 / 1.02 | 9.4 | 8.0 / 19 |
| One uplink at half | **1.13–1.14** | 1.01 / 1.01 | 1.18–1.20 | 1.01 / 1.16 | 9.2 | 7.9 / 19 |
| One uplink at a tenth | 1.16–1.20 | 1.02 / 1.01 | 1.16–1.18 | 1.01 / 1.10 | 9.3 | 7.9 / 20 |
| Senders paused | **1.15–1.16** | 1.01 / 1.01 | 1.25–1.30 | 1.01 / 1.05 | 8.9 | 7.1 / 18 |
| Senders throttled | **1.14–1.16** | 1.02 / 1.01 | 1.29–1.38 | 1.04 / 1.06 | 11.3 | 7.8 / 19 |
| Peer stalls | **1.13–1.15** | 1.01 / 1.01 | 1.19–1.20 | 1.01 / 1.02 | 9.2 | 8.1 / 19 |
| Origin lost, one holder | **1.20–1.22** | 1.01 / 1.01 | 1.33–1.44 | 1.06 / 1.06 | not run | |

## Measured

Commit 71098c8, `rackswarm-lab run SCENARIO --policy POLICY --servers-per-rack 4 --safety-only`: 48 agents, with uneven racks of 1 to 10 servers,
and `long` unchanged. The two policies ran at the same time (`long`: one after the other), at low priority on 14 cores of a 32-core AMD EPYC
machine that had other load. Each cell is one run, so differences under about 0.1 floors need the second figure, in parentheses:
an earlier run of the same trees, with the leases of 2b1a8d7. No run broke a safety check.

| Case | Leases, floors | Copies | Trees, floors | Copies |
|---|---|---|---|---|
| `wide` | **1.09** (1.11) | 1.02 / 1.03 | 1.21 (1.23) | 1.03 / 1.19 |
| `long` | **1.08** | 1.01 / 1.01 | 1.40 | 1.09 / 1.11 |
| Origin in a rack | **1.15** (1.24) | 1.02 / 1.03 | 1.24 (1.28) | 1.01 / 1.03 |
| Chain | **1.16** (1.17) | 1.01 / 1.03 | 1.39 (1.39) | 1.03 / 1.30 |
| Ring | **1.12** (1.14) | 1.01 / 1.03 | 1.35 (1.26) | 1.02 / 1.12 |
| Uneven racks | **1.11** | 1.02 / 1.03 | 1.22 | 1.01 / 1.12 |
| Site link cut | **1.12** (1.11) | 1.01 / 1.03 | 1.25 (1.21) | 1.01 / 1.05 |
| One uplink at half | 1.17 (1.11) | 1.02 / 1.04 | 1.16 (1.16) | 1.04 / 1.26 |
| One uplink at a tenth | 1.19 (1.19) | 1.06 / 1.06 | **1.13** (1.11) | 1.01 / 1.17 |
| Senders paused | **1.12** | 1.03 / 1.05 | 1.29 | 1.03 / 1.18 |
| Senders throttled | **1.26** | 1.04 / 1.07 | 1.37 | 1.07 / 1.21 |
| Peer stalls | 1.13 | 1.01 / 1.03 | 1.20 | 1.02 / 1.12 |

Random peering, on `wide` with 30 MB: 4.66 floors, 4.03 copies into a rack and 11.35 into a site.

## Tuning the trees, and what failed

Simulated floors unless marked. The rows come from different stages of the work, so compare only within a row.

| Change | Without | With | Kept |
|---|---|---|---|
| Demote a disconnected peer only until a redial succeeds. Servers that started late were demoted for 10 s. | `long` 1.29, 1.77 copies into a site | 1.08, 1.00 | yes |
| Bound how far a stripe may lead the others | `wide` 1.22, `long` 1.20 | 1.17, 1.08 | yes |
| Derive that bound from the download rate. It shrinks as a slow rack holds the others back, until that rack no longer appears to lag. | half rate 1.19 | 2.23 | no |
| Announce each imported piece at once | origin in a rack 1.45, `wide` 1.13 | 1.42, 1.13 | no |
| 48 stripes instead of 24 | `wide` 1.12 | 1.19 | no |
| After one demotion, dial all remaining parents at once, and cancel imports from demoted ones | site link cut 1.80 | 1.20 | yes |
| Demote the source of a late import. A throttled server that holds everything never lags. | throttled 1.39–1.93 | 1.30–1.33 | yes |
| Ignore late fetches from rack mates | throttled 1.30–1.33 | 1.68–2.02 | no |
| Heed them only near the end, with shorter demotions. Under CPU contention every standby had imported too. | chain, measured once: 1.84 copies into a rack | 1.02 | yes |
| Demote a peer that lacks a piece that it announced | 10 or more of 1,000 random fault schedules never completed | none | yes |

The simulator models no CPU, so it never showed the false demotions that contention causes. They are the likely reason, not traced further,
why trees send 1.19 copies into a site on `wide` in the lab, and 1.01 in the simulator.

## Decision

Leases stay the default. They win or tie in every case but one, keep the site links near one copy, and enforce the operator's bandwidth caps,
which trees do not.

- A path through 12 racks takes long to fill and drain. That cost is fixed: with the origin in a rack the gap is about 0.25 floors at 1,500 pieces
  and 0.07 at 15,000. On a 60 GB release without faults the two may tie (extrapolated). The path also grows with the number of racks.
- Without a coordinator, the only evidence about an importer is what its neighbours see, after 1.5 to 3 s. A quick reaction duplicates
  imports, and a slow one stalls a stripe for every rack behind it.
- **Trees win when one uplink runs at a tenth**, by 0.06 and 0.07 floors in the two measured runs. A demoted rack becomes a pure leaf, so no
  healthy rack waits for it. They pay with 1.6 copies into that rack's site by the time it finishes, against 1.06.
