# Sharing unchanged files with the active release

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
or from another mount, a writer, or a read that awaits its retry. `Activate` checks again that the release it replaces is the one that granted the exemption, since the server may have switched meanwhile, or the grant may be another channel's.

Below 512 MiB, the copy and the reread cost about half a second, so a release that reuses less keeps the stronger promise. The threshold first applied to the size of the release, which linked the tokenizer of a new model for no gain. A budget for the smallest files of a large release was not built: every fix would pay it, for about 1% of the bytes.
The threshold is a flag of the node, and not of the command, because the risk belongs to the disk, and canary steps would each need their own setting in the record.

## What it costs

- A service may have loaded the file before it rotted, and its reload now reads the rot. Before, the switch would have repaired that first. The scrub bounds it: it starts within 5 s of the switch, takes 10 minutes for 60 GB, and then the hook runs again.
  At full speed it would compete with the model's load on every server. It starts at the oldest seal, or frequent fixes would have it read only the first files.
- A rollback or a revert does not escape rot in shared data. On ext4 there is no second local copy to repair from, and a write to a file of `current` reaches the rollback target too.
- `--copies` counts a node whose shared pieces were verified up to 24 hours ago. A loss needs the same piece to rot on every holder within that time.
- The default scrub covers 345 GB a day. Beyond that, older seals are reread before the switch.
- An ONNX model on ext4 is still copied. Its loader checks the link count of external data, which must lie in or below the graph's directory, so only that directory is excluded now.

## Wrong guesses and traps

- The first version still read every clone. Extents of a watched file are hashed early, to overlap the download, and that ran before the exemption. Clones of the active release now wait for the sealer.
- Rot that a staged release found through its link was repaired before the active release had read it, so the hook did not run again. The finder now tells the active release before the seal is removed.
- A staged release that repaired a truncated link would have extended the active file with zeros. It now takes a copy first.
- The origin still read megabytes for each fix. That is the tensor index of the new release: at most 65,536 small reads, in the background. It could inherit the anchors of unchanged files; that was not built.
