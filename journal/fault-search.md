# Searching for more faults of the known kinds

## Problem

Faults in storage, activation, addresses and source checks had been fixed one example at a time, by the authors of that code.
An author tests the cases that the design has in mind. This search was made by a model that wrote none of the fixes.

## Method

1. Run the regression tests of the known faults. Most start the real binary.
2. Read `storage`, `piecestore`, `origin`, `agent`, `activation`, `advertise`, `chunking` and the hooks, and note each unchecked assumption.
3. Try each as an operator would: the real binary, up to 11 agents, loop devices and network namespaces on one machine.
   Settings were the defaults, apart from hooks, and `--max-reload-percent 100` on the full disks.
4. Read every limit in the manual, and ask whether it describes a wrong result.

The tests of findings 1 to 3, 9 to 11 and 13 to 18 were run against the code before their fix, and failed. Findings 4 to 8 were reproduced with
the earlier binary before their tests were written, and 12 was found by reading. The test of 18 is `packaging/systemd-check`, which CI does not run.

## Findings

| # | Steps | Before | Now |
|---|---|---|---|
| 1 | Publish the credentials as `.tar.gz`, `.tar.bz2`, `.tar.xz`, `.zip` or a Kubernetes secret | The keys reached every server | Refused |
| 2 | An empty `model.bin`; an HTTP error or zeros under a model's name; a cut header or index; a gap in numbered shards; other downloaders' names | Activated | Refused |
| 3 | A bare Git repository, `CVS`, `.sl` | Published | Skipped |
| 4 | A directory at `current`, or a root-owned `channels/NAME`, as a container engine creates for a bind mount | No activation, for good | Moved aside |
| 5 | A file system mounted inside a release, then a rollback | **Its files were deleted**, and the rollback failed | Never entered |
| 6 | A directory of a retained release has mode 0, or belongs to root with mode 0700 | No rollback | Restored or replaced |
| 7 | Repeated rollbacks while another program takes every free block or inode (XFS, ext4) | The spare symlink was used up | It is hard-linked |
| 8 | The tracker's data directory is emptied | It stayed up, and committed nothing | It exits |
| 9 | A rollback on a full Btrfs | Blocked: copy-on-write defeats the reserve file | It switches without saving the history |
| 10 | `state/records` is removed | No further record was accepted | Recreated |
| 11 | `channels` is a symlink to another disk; `current` names a foreign directory with the digest's name | **Exit 0, with a dangling or wrong `current`** | Judged by what it reaches |
| 12 | `--base` names a release of an earlier version with `.git` or keys | Carried forward | Skipped, or refused by hash |
| 13 | A hook crashes its host, and a fix is published or the rollout is paused | The hook crashed the host at each start, so the fix arrived only in fragments | The hook is withheld |
| 14 | Hosts crash just after their hook, and reboot | The halt ended at once | It ends after they have run for a minute |
| 15 | The bad release breaks two servers, so the rollback's hook fails there too | The rollback halted, and other servers stayed on the bad release | Those failures do not count |
| 16 | The running release is damaged during a pause | Wrong bytes stayed in service until `resume` | Repaired |
| 17 | `reload-triton` fails on a named model; then a rollback | Exit 0, with the other models unloaded | They are loaded |
| 18 | A hook starts a server, and systemd restarts the agent | `KillMode=mixed` killed it | It lives |

Of 29 new source trees, 21 were wrongly published (1 to 3). Finding 1 was a documented limit.

## What held

| Area | Tried |
|---|---|
| Failed writeback | A thin device under ext4 (ordered and `data=journal`), ext2, XFS and Btrfs, with and without SIGKILL, and under the origin. After a remount, no `current` had a wrong byte. Ordered ext4 turned read-only and stayed on the old release. Btrfs no longer mounted, so it shows nothing. |
| File systems | Also tmpfs, ramfs, overlay and 128-byte inodes; a read-only remount; immutable files; removal of `releases`, `indexes`, `manifests` or `channels`; a mount over the origin's `pieces`; 40 descriptors |
| Space | On a disk for three releases, a 2% fix in mid-download brought the total to 1.02 releases; the same bytes split into other files, to 1.00 |
| Halts | Widening a canary, staging, `limit`, `rotate-key`, `remove-node`, a retried job, and hosts that freeze |
| Addresses | Three trackers with `127.0.1.1` host entries and a `docker0`; a host that moves; two that swap addresses; each of six agents undialable in turn; a silent name server (5.4 s) |
| Publishing | A mistyped or refused `publish` beside a running one supersedes nothing |

Time at ten times the size, from `publish` to activation (measured once each, on a busy machine):

| Release | 1× | 10× |
|---|---|---|
| 7,000 equal, empty or distinct files | 3.1, 2.5, 3.6 s | 30, 18, 31 s |
| 7,000 empty directories | 1.7 s | 16 s |
| 25 MiB of zeros in 1 KiB pieces | 1.4 s | 2.3 s |
| 25 MiB of three alternating 1 KiB pieces | 1.7 s | 34 s; the agent's CPU time grew 12-fold |

A rollback took 0.1 to 0.4 s during the download or deletion of 100,000 files.

## Choices

- **Unknown content under a model's name is still accepted,** since it may be encrypted. Only what a failed download leaves is refused.
- **Archives are searched up to 16 MiB** of decoded bytes per file. A backup of the credentials has a few kB, and a full search would cost more than the publication.
  The new checks raise the CPU time of a dry run of 100,000 tiny files from 6.3 to 7.2 s (medians of three alternating runs).
- **A rollback can still halt.** Exempting every rollback was simpler, but an old release can be as harmful as a new one. Only servers whose previous hook did not succeed are exempt.
- **`--exclude` does not apply to files of `--base`.** It would silently drop the weights of a command that excludes them only to save reading.

## Left

- A key beyond the searched part of an archive, or in encrypted content, is not found. In a base release, only exact copies of the operator's and the shared node's key files are.
- Truncation is not detected in compressed archives, whisper.cpp's ggml files or pre-ZIP PyTorch files.
- The minute of finding 14 also delays a rollout if two healthy agents are restarted just after their hooks, while their rack peers still wait.
- Once, with three undialable agents in one site, another site had no manifest after 12 s. A repetition finished in 5 s, and the cause was not found. In 16 later rollouts, with dropped or refused connections to the three agents of either site, the other site had the release within 2.3 s.
- No real Triton, disk quota, NFS or device-mapper target was tried.
