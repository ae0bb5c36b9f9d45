# A durable `current` without a journal

## Problem

A model that reviewed `c0ddc4a6` lost `current` in 4 of 4 simulated power cuts on ext4 without a journal. The agent created a symlink,
renamed it and synced the directory. That writes the directory entry, but neither the symlink's inode nor the block with its target of 73 bytes.
A journal commits all three together, so the other file systems of the power-loss tests had hidden it.

## Options

| Option | Result |
|---|---|
| `fsync` the symlink | Impossible: it opens only with `O_PATH`, which `fsync` refuses. |
| `chattr +S` or `+D` on the directory | Not built. As recalled from the kernel's source, symlinks inherit neither flag, and `+D` acts through the journal. |
| A target under 60 bytes, and an `fsync` of a file in the same block of the inode table | Not built. It renames every release directory, and depends on the inode allocator. |
| Repair `current` when the agent starts | The service can start first, and the promise is that `current` is always whole. |
| `syncfs` before each rename | Correct, but it waits for every other writer's dirty data, on the critical path. [Group commit](group-commit.md) once waited 3 minutes for one. |
| **`syncfs` when the download starts, and a hard link at the switch** | Chosen. Each release already had spare symlinks for full disks. |

The replaced symlink is held open until the directory is synced. Its freed inode could otherwise reach the disk before the new entry does.

## Cost

Only ext4 whose `journal_task` in sysfs is `<none>` or unreadable pays: one `syncfs` for each new release, shared by concurrent ones.
A release that downloads faster than that call waits for it. On a disk shared with several builds, three calls took 0.55, 0.00 and 0.00 s (measured).
