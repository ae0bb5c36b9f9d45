# What counts as evidence that a file is right

## Problem

After a failed writeback and a restart, an agent activated a file with 13 of 25 MB wrong on the disk. Linux keeps such pages cached and clean, and the
store hashed them. On ext4 with timestamps of 1 s, a write just after sealing was activated too. And each restart hashed the whole active release, because seals were kept only in memory.

## Reading the disk

| Option | Result |
|---|---|
| Sync and `POSIX_FADV_DONTNEED`, then read | Cures the reported case, but a mapped page stays cached, and it would evict the live model. Kept for file systems that serve direct reads from the cache. |
| **`O_DIRECT`** | Chosen for resuming, sealing, the scrub and `verify`. It also writes dirty pages first, so a later store through an old mapping changes the timestamps. |

Btrfs silently fell back to the page cache in 15 of 25 test runs (measured). The buffers were new, and it does that if their pages are not mapped. They are now touched first: 0 of 24.

Linux reports a writeback error to the descriptors that are open, and to a later one only if nobody has seen the error and the inode is still in memory.
The descriptor cache could close a file before its commit, so a commit now holds the descriptor that wrote. The first limit, 128 files, started commits
before the files were sealed, which needs a second sync for each. It is now 2,048, or a sixteenth of `RLIMIT_NOFILE`.

## Timestamps

Setting the mtime back at sealing would avoid a wait, but misses a writer that restores it. The sealer waits for the next tick instead, which is a second if the ctime has no fraction.
On such a file system a seal is not carried across a link, since the link's new ctime opens the same window again.

## Seals across a restart

| Seals count | Result |
|---|---|
| Always | Rejected. A power loss can keep a foreign write and lose its ctime, and `fsck` changes content without one. |
| Within one boot | Misses an unmount and `fsck` |
| Within one mount ID | Fails under systemd's sandbox, which has a new mount namespace at each start |
| **Within one boot and one superblock** | Chosen. The directory of an ext4 or XFS file system in sysfs gets a new inode at each mount. |

An older seal still lets the active release count as sealed, since hashing it would prevent no switch. It never supports an activation, a link or a clone.
Reopening and activating 2 GiB in 32 files takes 37 ms and reads 0.07 MiB (measured once, `BenchmarkInstalledRelease/restart`). It took 1.2 to 1.6 s, and read everything.

## A rollback that needs nothing

- The symlink needs an inode and, with a target of 73 bytes, a block on ext4. Deleting a ballast file frees nothing for an unprivileged agent once root has used the reserved blocks,
  so each release has spare symlinks, which a rename puts in place.
- Another user's directory cannot be emptied, and cannot be moved to another parent either, since that rewrites its `..`. The store links its own files into a new tree and exchanges the two.
- `catalogMutex` is gone: a deletion claims one release until it has renamed it. A test then showed that one slow `unlink` still blocked every look-up of a seal, so that lock is now per inode.
