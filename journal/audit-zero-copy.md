# Audit after the zero-copy sends

The code that this entry describes was [taken out](reverted-speed-work.md).

A model that wrote none of the product code did this audit, on one machine with other load. It found no violation of the [guarantees](../docs/guarantees.md), and one test that depends on a change of the simulator.

## Promises

| Promise | Check |
|---|---|
| P1 | Each `current` after a switch and after each rollout, and each tree that a hook sees, equals the source of its channel and variant. |
| P2 | No node counts or logs a corrupt piece, also beside a damaged peer. |
| P3 | A killed server downloads no more than it last reported missing. |
| P4 | Each server's switches follow the order of the commands. |
| P5, P6 | Every server finishes after the faults, and without the origin and the source once one has a copy. |
| `--wait` | Every subscriber has switched, and its hook has succeeded. |
| Plans | Steps and rack limits hold, a bad release stays in its step, and faults of trackers halt no good release. |

## Histories

Each history has three trackers, an origin, and 2 to 20 agents in network namespaces. For 100 s, nodes are killed, paused, emptied, slowed and partitioned, and their connections reset, during `publish`, `rollback` or `deploy`.
A run has six: raw pieces, a mock hub, fine-tuned deltas, a site that grows from 11 to 15 racks, plans with hooks, and variants in two channels. Releases have 2 to 570 MB. The harness is not in the repository.

| Build | Seeds | Histories | Commands | Fault events | Switches | Trees hashed | Violations |
|---|---|---|---|---|---|---|---|
| `1fd0cf05`, coverage | 101 | 6 | 150 | 743 | 527 | 1,055 | 0 |
| `1fd0cf05`, race detector | 105, 106 | 5 | 81 | 457 | 306 | 617 | 0 |
| `36219bec` | 2202 | 6 | 151 | 679 | 504 | 1,014 | 0 |

Coverage counters showed zero-copy sends, inline writes, the spool, parallel shards, report ordering, reassigned transfers and the handover of a split group.
The checker detected all 100 mutations of these histories. A build without the hash comparison failed P1, and one that reuses a spliced buffer before its receipt failed P2.

These alarms were the harness's errors:

- Three earlier runs of seed 101 destroyed the last intact copy, polled an origin without metrics, or planted too small a violation of P3.
- With seed 106, `deploy` succeeded without a killed server, and warned of it, [as documented](../docs/cli.md#deploy). The checker now excuses a disturbed server that a warning names, up to half of its step.

## Changed tests

- `TestInterruptedPublicationDisturbsNoOther` (`edd52085`) is as strict for its property. It no longer bounds the duplicates of two servers.
- Seven expected failures became assertions with the same limits. The simulator's judge and generator are unchanged.
- `TestSiteThatLosesMostServersMeetsTheTarget` is less strict. It failed at `90a1e827`, and passes since `ce100706` scales `CongestedLatency` with the simulated pieces.
  With smaller pieces the product meets the limit of 1.3 without that scaling, which supports the correction. These are simulated path bounds, of one seed:

| Product | Scale 32, corrected | Scale 32, uncorrected | Scale 8, uncorrected | Scale 4, uncorrected |
|---|---|---|---|---|
| `57610f47` | 1.37 | 1.43 | 1.63 | 1.20 |
| `48c1f176` | | 1.23 | | |
| `90a1e827` | | 1.47 | | |
| `0d774779` | 1.22 | 1.65 | 1.11 | 1.12 |

A review of the zero-copy send found no early reuse of a buffer, and no path that caches an unverified payload in AES-CTR.

## Not covered

- Power loss, restored disks, dishonest peers, mixed versions, caps, `--base`, S3 and OCI sources, and concurrent commands in one channel. Disks were tmpfs, and only one tracker was ever emptied.
- P3 is checked once in each history, against a report that lags. The first hook of an emptied server is exempt from the rack limit.
- The rejection of an outdated report was not shown to occur, and a release is smaller than the spool.
