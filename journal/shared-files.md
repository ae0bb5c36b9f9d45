# Sharing unchanged files with the active release

Sharing is no longer the default, since it [activated rot](bugs/shared-data-was-activated-unread.md) and [let a write reach the rollback release](bugs/write-under-current-reached-rollback-release.md). The rest describes `--sharing-threshold 512MiB`.

## Problem

A fix of one small file copied the whole release on ext4, and every server and origin reread it. For 8 GB that took about 5 s, and so would take 35 s for 60 GB (extrapolated). The goal was 10 s.
The reread exists because bit rot changes no metadata: a seal had let a server [switch to a flipped bit](sealing.md#rereading-for-each-command). No reread of 60 GB fits in 10 s on a disk that reads 2 GB/s, so the promise had to be narrowed.

## Options

| Option | Result |
|---|---|
| Trust every fresh seal, as `--skip-rehash` does | Rejected. A rollback or a staged release would expose rot that no service was reading. |
| fs-verity | [Not available](bit-rot.md). |
| Remember which files were cloned from which | Not built. It needs a new stored format for a rollback, and is wrong as soon as a repair gives the active release new blocks and leaves the rotted ones to the other. |
| Hard links on XFS and Btrfs too | Not built. It serves neither ONNX nor a change inside a file, and a stray write would reach the rollback target. |
| **Skip only the inodes and blocks that are under `current` already** | Chosen. The file system is asked each time: the inode number for a link, and `FIEMAP` for a clone. Nothing is stored. |

The bytes that are skipped are under `current` both before and after the switch, so the switch exposes nothing new. Any evidence ends the exemption: a changed status, a seal that is older than 24 hours
or from another mount, a writer, or a read that awaits its retry. `Activate` checks again that the release it replaces is the one that granted the exemption, and still has the same trusted files, since the server may have switched meanwhile, or the grant may be another channel's.

Below 512 MiB, the copy and the reread cost about half a second, so a release that reuses less keeps the stronger promise. The threshold first applied to the size of the release, which linked the tokenizer of a new model for no gain. A budget for the smallest files of a large release was not built: every fix would pay it, for about 1% of the bytes.
The threshold is a flag of the node, and not of the command, because the risk belongs to the disk, and canary steps would each need their own setting in the record.

## Measurements

A fix of 10 MB with `publish --base --wait`, and its rollback. One server on four cores, a release of 7.5 GB in eight files and 57,000 pieces, as many as 60 GB has by default. The files were evicted from the page cache before each command,
and compared with their source after it. Three alternating runs on a shared machine, at a load average of 15 to 100 (measured). XFS is a loop image, whose backing file may be cached.

| Case | Version | Seconds | Server read, MB | Server wrote, MB | Origin read, MB |
|---|---|---|---|---|---|
| ext4, fix | `59e263a` | 14.7, 21.8, 21.1 | 7,505 | 7,513 | 7,920 |
| | **Shared** | 1.76, 1.16, 0.72 | 2 | 12 | 26 to 59 |
| ext4, rollback | `59e263a` | 5.8, 4.5, 11.3 | 7,508 | 0 | 513 to 1,856 |
| | **Shared** | 0.47, 0.21, 0.16 | 55 to 71 | 0 | 0 to 24 |
| XFS, fix | `59e263a` | 6.4, 9.9, 6.0 | 7,506 | 12 | 7,920 |
| | **Shared** | 0.62, 0.73, 0.73 | 2 | 12 | 23 to 44 |
| XFS, rollback | `59e263a` | 2.7, 2.9, 2.5 | 7,507 | 0 | 2,903 to 3,008 |
| | **Shared** | 0.22, 0.29, 0.21 | 6 to 156 | 0 | 0 to 3 |

The scrub that follows the fix was running during each rollback. On ext4, 60 GB in 240 shards, of which only 2 GB were distinct, took 2.8 s for the fix and 0.15 s for the rollback (measured once). The server read nothing.
The command and the origin each used 4.5 CPU seconds there, which was not profiled. Without `--base`, the fix of 7.5 GB took 11 and 24 s: the command spent 21 CPU seconds reading and hashing its source with SHA-256, and the server wrote 14 MB.

## What it costs

- A service may have loaded the file before it rotted, and its reload now reads the rot. Before, the switch would have repaired that first. The scrub bounds it: it starts within 5 s of the switch, takes 10 minutes for 60 GB, and then the hook runs again.
  At full speed it would compete with the model's load on every server. It starts at the oldest seal, or frequent fixes would have it read only the first files.
- A rollback or a revert does not escape rot in shared data. On ext4 there is no second local copy to repair from, and a write to a file of `current` reaches the rollback target too.
- `publish` returns only after `--copies` nodes have reread the release: see [the corrections](#corrections).
- The default scrub covers 345 GB a day. Beyond that, older seals are reread before the switch.
- An ONNX model on ext4 is still copied. Its loader checks the link count of external data, which must lie in or below the graph's directory, so only that directory is excluded now.

## Wrong guesses and traps

- The first version still read every clone. Extents of a watched file are hashed early, to overlap the download, and that ran before the exemption. Clones of the active release now wait for the sealer.
- Rot that a staged release found through its link was repaired before the active release had read it, so the hook did not run again. The finder now tells the active release before the seal is removed.
- A staged release that repaired a truncated link would have extended the active file with zeros. It now takes a copy first.
- Identical files within one release are copied on XFS, since only another release supplies clones. A test with 60 GB of repeated files filled its disk that way.
- The origin still read megabytes for each fix. That is the tensor index of the new release: at most 65,536 small reads, in the background. It could inherit the anchors of unchanged files; that was not built.

## Independent check

A model that wrote none of this code ran about 190 cases with real processes and `--sharing-threshold 1`, on ext4, XFS, Btrfs and tmpfs, and hashed `current` at every switch. The releases had 12 to 22 MB.
It overwrote, truncated, extended, replaced, chmodded and mapped a shared file before a fix, while it was staged, during the drain and before a rollback. It flipped bits in loop images, in shared, unshared and formerly active data.
It also covered reverts, two channels, deleted donors, ONNX link counts, kills during reuse, a remount, a full disk, a damaged origin and new servers. Rot that the active release did not share was always repaired before the switch, and no new server activated a wrong byte.
The feature's commits changed no earlier test. Power loss, the 24-hour limit and the default threshold were not tested.

| Finding | With `--sharing-threshold 0` |
|---|---|
| XFS and Btrfs: an exemption outlived the file that granted it. A rotted active file was replaced by an intact copy during the drain, and the server then switched to the rotted clone. | Repaired first |
| Btrfs reports rot as `EIO`, and the hook did not run again after that repair. | The same, but no switch precedes the repair |
| A hook that failed on shared rot did not run again after the repair, so the server stayed failed with intact bytes. | The activation succeeded. |
| An origin with a rotted shared piece counted as one of two copies. After the loss of the server, no intact copy remained. So a loss needs rot only on the holders that survive. | The origin was repaired first. |
| ext4 and tmpfs: on a full disk, a truncated link blocked the rollback until space was freed. | The rollback succeeded. |
| tmpfs: a write through a mapping, made after the link, was found only after the switch. The same inode was under `current` before. | The fix had its own copy. |

## Corrections

| Finding | Change |
|---|---|
| Replaced active file, and mapped writer | An exemption lists the active files that granted it. `Activate` checks each one's seal, writers and status. A counter of the active release's unsealings was not built: one changed file would have ended every exemption. |
| `EIO` | It counts as bit rot if the seal is intact. A read outage of over 10 s therefore costs one hook too. |
| Failed hook | The server requests a grant for one retry after each repair. Its failure counts in a halt until that succeeds. A local retry without a grant would have left the halt standing. A revert is not undone, and a hook that has crashed the host is not retried. |
| Unverified copies | The origin's exemption is deleted: its reread delays only its report. A server reports that it has omitted shared data, and counts once the command has made it reread. |
| Truncated link on a full disk | Unchanged. It follows from links, and the manual states it. |

A fix of 10 MB to 60 GB on ext4 was active after 4.9 s, and `publish` returned after 52 s, in which the server read 62 GB. The rollback was active after 0.4 s. With `--copies 1`, it was active after 3.8 s and returned after 4.9 s.
That was measured once, with all processes on the same four cores, at a load average above 100. Only 2 GB were distinct, so the origin read only those; with 60 GB of distinct pieces it reads as much as the server.

No rule for a shorter return was safe. A verification of the last few minutes does not cover rot that follows it. More unread holders lower the risk, but still confirm copies that no node has read.
The source of a `--base` fix usually lacks the shared pieces, but may have them, and the command says that it may be deleted. `--skip-rehash` remains the explicit way to omit the read.

The first version spared a server's reread only for an origin whose report was confirmed, so a late report made the server read the release needlessly.

## Why the command's time still follows the release

A fix of 10 MB to 3 GB on ext4, with the origin and one server on one disk, in three alternating runs on a busy machine (measured). It was active after 0.27 to 0.66 s in all nine.

| `publish --base --wait` | Seconds until it returns | Read meanwhile |
|---|---|---|
| By default | 2.39, 3.86, 4.28 | 3.0 GB by the origin, and 3.0 to 3.2 GB by the server |
| `--copies 1` | 2.05, 2.02, 2.22 | 3.0 GB by the origin |
| `--skip-rehash` | 0.73, 0.40, 0.47 | Nothing by the origin |

Exit code 0 says that every piece is durable on `--copies` machines. Take two runs that differ only in one flipped bit of an unchanged piece on a holder. One may count that holder and the other must not, and nothing but a read of that piece tells them apart.
So each piece is read `--copies` times after the command has started.

| Option | Why it was not built |
|---|---|
| Verify only the pieces of the source | Deleting the source would stay safe, but the command could count a rotted copy. That was a finding of the independent check. |
| Divide the reread among all holders | With 480 servers, each would read 250 MB of 60 GB (calculated). It proves two copies of each piece, but no whole copy, which `--copies` counts, and it gains nothing with one server. |

## The reread before a rollback

`rollback` has up to four holders reread its release before the commit, so a sharing server read all of it, although its switch then read only the change. It now omits the same data in both.
That gives up nothing further: damage in an omitted piece affects the active release equally, so the rollback cannot make it worse. `--copies` still counts no unread data.
Asking the sharing servers only after the origins was not built, since every rollback would then wait for a whole read, or for a timeout if the origin's disk is slow.
In `TestFixOfALargeReleaseCostsNoServerItsSize`, the server read the whole release before, and now reads under an eighth (measured).
