# Audit of the release life cycle

## Problem

[The life cycle](release-life-cycle.md) and [the retention planner](retention-planner.md) replaced code that lost data where two features met.
A model that had written none of the code checked the real binary against these promises. The requirements outranked the manual, so a documented caveat that permitted a loss counted as a finding.

1. A server switches only to verified bytes (P1), serves no corrupt piece (P2), and downloads no verified piece again (P3).
2. Servers activate in commit order (P4). A successful command stays in the history, in real-time order, and `--wait` is never early.
3. Once faults end, the fleet converges without another command (P5), also without the origin (P6).
4. After `publish` succeeds, its source may be deleted. A failed or interrupted one leaves the fleet as it was.
5. Only an explicit reason deletes bytes. The reserve stays free, and a reused file has the mode and link count of a downloaded one.
6. Bytes on the wire are within 5% of what `publish` reports.

## Method

Python scripts, which are not in the repository, drove real processes. They recorded every command with its JSON result, every change of `current`, and every hook.
The hook dropped the page cache and hashed the release that it was given. A checker compared that record with the sources and with `releases --json`.

**Random runs** had three trackers, two origins, three sites, and two or three channels. Three or four concurrent operators published, staged, activated canaries, used `--base`, rolled back, and killed or repeated `publish`.
Releases were generated models of 24 and 270 MiB, with fine-tunes, checkpoints, LoRA merges and fixes. Each node drew its own faults for 60 s; the fleet then had 25 to 60 s to converge.
On one machine, nodes had ext4, XFS or Btrfs images, which in six runs fitted only three releases of each channel. The 30 separate machines had round trips of 20, 50 and 80 ms between sites.

| Measured | One loaded machine, 4 cores, 6 servers | 30 machines, 24 servers |
|---|---|---|
| Runs; on the final code, `f845c7d` | 11; 5 | 1; 1 |
| Commands; successful ones | 774; 481 | 96; 67 |
| Hooks whose bytes were compared | 1,763 | 846 |
| SIGKILL; SIGTERM; SIGSTOP | 91; 45; 105 | 19; 4; 20 |
| Old disks; empty disks; nearly full disks | 28; 37; 74 | 3; 2; 12 |
| Flipped bits | 35 | 1 |
| Power losses of a node; partitions | None | 75; 2 |
| Convergence checks passed | 46 of 48 | 9 of 9 |

The random runs showed no backward step, lost command, early `--wait` or corrupt piece from a peer. One hook read a bit that had been flipped after its command began, which P1 permits.
Both failed convergence checks were on Btrfs, before the fix of finding 5. One server had too little space, probably for that reason. The other saw the space of a deleted file only after 24 s.

On the 30 machines, `current` was a whole release after every power loss. All servers and origins also lost power at 58% of a 270 MiB download;
the bytes verified before and received afterwards totalled at most 1.004 copies.

**Directed scenarios**, 47 in all, each combined two or three features, chosen by reading the code. They produced findings 1 to 12.

## Findings

| # | Steps | Result | State at `f845c7d` |
|---|---|---|---|
| 1 | Flip a bit in a piece that only the origin holds. Publish a release that reuses it, with `--copies 1` or `--base`. | Exit 0 without an intact copy; or a commit that stalls for ever | Fixed |
| 2 | The active release does not fit on a server. Stage a smaller fix with `--wait`. | The fix is deferred for ever. | Fixed |
| 3 | A server has room for three releases. Replace the staged one. | It evicts the rollback release, and 27 ms later deletes the replaced one too. | Fixed |
| 4 | Stage eight checkpoints. | The origin deletes the active release's predecessor. | Fixed |
| 5 | Publish a fine-tune to Btrfs. | Cloned headers pin the base's whole extents, so a rollback does not fit. | Fixed |
| 6 | Flip a bit in the last good release; a hook fails under `--revert-on-hook-failure`. | The server reverts to wrong bytes. | Fixed |
| 7 | Interrupt an upload that has made a full origin evict. | The evicted rollback releases are gone. | **Open:** the origin has to store an upload before its commit. |
| 8 | Interrupt an upload, publish a similar model to another channel, and repeat the upload. | The other channel overwrites the cache: 456 MiB for 270. | Fixed |
| 9 | Flip a bit in a release that a cordoned server holds; `uncordon`. | It switches to wrong bytes. | Fixed |
| 10 | Interrupt an upload; let the service fill the volume. | The preallocated cache stays, below the reserve. | Fixed |
| 11 | Damage the release that a cordoned server runs, after a newer one is active. | No node serves its pieces, and `status` gives no reason. The fix of 6 stalled on this too. | Fixed |
| 12 | On XFS or Btrfs, a streamed release fits only if its staged checkpoint is evicted. | One pending clone counts as owning the whole file: `disk is full` for ever. | Fixed |
| 13 | Send a node SIGHUP. | It exits without a log line. | Fixed |

Each scenario marked as fixed passed on the final code, where 36 of the 47 were repeated. Finding 12 depends on timing, and reproduced reliably only with the fleet on one core.

### Bytes on the wire

On the final code, 45 of 47 measured publications on one machine were within 5% of the report, after allowing 60 kB for manifests and maps.
On the 30 machines, each rack received within 1.2% of the report for a LoRA merge, a staged checkpoint and its final release. Two cases **miss the rule**:

- A server that must evict the checkpoint receives deltas against the active release: 12.5 MB, against 2.2 reported.
- A streamed promotion of 270 MiB to another channel received 5.2 to 5.5% more. The likely cause is that the commit adopts the known ID, and repeats the pieces in flight.

### Wrong guesses

- `downloaded_bytes` counts decoded bytes, so the first measurements seemed to show that no delta was sent.
- Paused nodes seemed to hang after SIGCONT. They had exited: when the shell that had started them ended, stopped processes received SIGHUP, as a stopped `sleep` also did. Finding 13 hid that. Another 645 pauses caused no hang.
- Until the last run, a bug in the scripts skipped three quarters of the random bit flips. The table counts only those that happened.

## Review of replaced tests

The replaced tests of storage, replicas, publishing, deltas, transport and the secret scan were read beside their versions at `677a807`, and a script listed the removed assertions and changed numbers of the others.
Five were less strict without a reason: two on hard links, one on a superseded download, one on a tracker's lost disk, and one on an upgrade. All have since been rewritten; the third and fourth were read again, and are strict.
Four others had each lost a minor case. The star topology's time limits are looser on purpose: the earlier ones needed more than one copy on a site link.

## Not exercised

- Releases above 310 MB, more than 24 servers, and anything that takes hours, such as the scrub and the expiry of cache and seals.
- Recovery, key rotation and forks, which [another audit](audit-one-history.md) covers; upgrades; object stores; clock steps; hung disks; forged pieces.
- Power loss on XFS or Btrfs images. Damage below the file system and failing hooks were tested on one machine only.
