# Sealing a file that is still being written

## Problem

Damage to a file during its download must never be activated. The simplest design reads each complete file back and
hashes it. For a release that is one huge file, all of that reading comes after the last piece, and from the disk, since
the pages have been dropped. At the 1.4 to 1.7 GB/s that this disk reads, 60 GB adds about 40 s to a floor of 480 s (extrapolated).

Reading back during the download is not enough: a byte can change after its piece was checked. The file's ctime cannot
show that, because our own writes keep changing it.

## Options

| Option | Result |
|---|---|
| Read back the complete file | Built, and kept as the fallback. |
| Compare ctime before and after each of our writes | Not built. A foreign write during one of ours is missed. |
| A write lease (`F_SETLEASE`) | Not built. Any other open blocks until we answer, which takes 45 s if the agent is stopped. |
| inotify | Not built. Its events do not say who wrote. |
| One file per segment, joined at the end | Not built. Joining is a full copy on ext4. |
| **fanotify from the first write** | Chosen. It needs no privilege, and marks our own events with our process ID. |

The store opens the file before it adds the mark and keeps that descriptor, so **any** open event is foreign. Opens count
because stores through a mapping raise no event. The kernel merges our own write events, so the queue is read only at sealing.
The watch ends after the file is read-only and its ctime is noted, so no moment is uncovered.

With the watch, a read-back from the page cache would only return the bytes that were hashed a moment earlier, so it is omitted.

## Measurements

One 2 GiB file in 1 MiB pieces on ext4, on a shared 32-core AMD EPYC virtual machine with a load average of 13 to 60.
Four alternating runs (measured); `BenchmarkDownload/2GiB-file`. CPU time includes the hash on receipt.

| Variant | Last piece to activation, ms | CPU, s |
|---|---|---|
| Read back, on 32 workers | 1288, 1105, 1301, 846 | 7.8, 8.3, 6.9, 5.9 |
| Watched | 7.5, 6.0, 4.5, 10.2 | 2.5, 2.6, 2.5, 2.3 |

## Wrong guesses and traps

- **The first version could activate wrong bytes.** Files are created when the release opens, but watched from their first write, which
  may be minutes later. A mapping made in between, or before a restart, raised no event at all. `TestStoreThroughEarlierMappingIsNeverActivated`
  showed the flipped byte in `current`. The mark is now added under a write lease, which the kernel refuses while any other descriptor or
  mapping exists. The lease lasts for two system calls, so it has none of the blocking that ruled out leases above.
- The process ID alone is too weak. `truncate(2)` by path from our own process, as in an in-process test, looks like our write,
  and a later write past the new end hides it. Each write now checks the size first. Removing that check, or the
  reading of the queue, fails `TestDamageDuringDownloadIsNeverActivated`.
- The descriptor cache could evict a watched file while many small files were created, and reopening it ended the watch.
  The cache now evicts only idle descriptors.
- fanotify(7) says that remote changes raise no event, so only ext4, XFS, Btrfs and tmpfs are watched.
- `fs.fanotify.max_user_groups` is 128. With more agents under one user, as in the lab's wide profile, the others read back.
- Before Linux 6.13 two changes within one clock tick share a ctime. The sealer waits for the next tick before it reads.

## Does the watch earn its code with a few dozen files?

With many files, all but the last read-back overlaps the download, so the watch might be unnecessary. `BenchmarkDownload/32-files` (4 GiB, ext4), three alternating
runs at a load average of 54 to 135, and `BenchmarkInstalledRelease/fix-2-percent` (2 GiB, XFS), one run (measured):

| Variant | Last piece to activation, ms | CPU, s | Read, MiB | Cloned fix: CPU, s | Read, MiB |
|---|---|---|---|---|---|
| Read back | 102, 85, 121 | 12.3, 11.4, 13.1 | 4,096 | 2.90 | 2,056 |
| **Watched** | 8, 7, 10 | 5.4, 5.7, 6.0 | 0 | 0.17 | 0.5 |

For the finishing time alone it would not. It stays because it halves the CPU time and the disk traffic of a download, and because a clone or a takeover can inherit verification only under a watch.

It was simplified instead. The store now trusts every event of its own process and tells files apart by their handles, so it needs no open descriptor for each,
no limit of 64 files, no minimum size and no size check before each write. One foreign open costs the read-back of one file, not of all. The tests cause damage from a second process.

## No staging directory

The usual design renames a staging directory at activation. Files are instead written under their final path with mode 0600,
and only the symlink is renamed. That saves two directory syncs after the last piece, and a release's paths never
change under its readers, its repairs or the releases that copy from it.

## Rereading for each command

A seal let a release switch to a file whose bits had flipped below the file system, or through a mapping on tmpfs. Each extent now has the time of its last verification, and a release has a
minimum that its command sets. That replaced a bit set and a time for each file. The times are from `CLOCK_BOOTTIME`: after the wall clock is set back, old verifications would look new.

2 GiB on four cores take 0.94 s, where `dd` with direct I/O takes 1.55 s (measured once, `BenchmarkInstalledRelease/rehash`). The reads no longer pass through a second buffer, whose copy took 0.09 CPU s/GB.

We hoped that this would make seals needless. It does not:

| Part | Still needed for |
|---|---|
| The watch | Without it, every download is read back, which doubles its CPU time and delays a release of one huge file |
| The comparison of metadata | Changes between the reread and the switch, which may be minutes apart, and the scrub |
| The log | A restart that does not reread the live model, and `--skip-rehash` |

## A sealed release that became unsealed

Rarely, `Activate` failed just after `WaitSealed`. The copier checked that a file was incomplete, and then opened it to preallocate it. If the download finished and was sealed in between,
the open scheduled another sync. A stress run of 200 s did not hit that window; with a delay injected there, it was hit five times in 20 runs, and no other late write appeared. A preallocation now counts as a write in flight, which sealing awaits.
