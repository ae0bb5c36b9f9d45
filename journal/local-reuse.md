# Reusing local pieces and files

## Problem

A release that renames files, or changes 2% of them, needs almost no network time. Local copying and hashing then decide
when it activates. Hashing 60 GB again takes about 48 CPU seconds, and about 40 s of this disk's time (extrapolated).

## Design

- A reusable piece counts as held at once and is served from its old location, so a rack never imports it. The copy overlaps the download.
- An identical file is reflinked, or else hard-linked. Seals are kept by inode, so the new release takes over the old one's
  seal and reads nothing. Bit rot changes no timestamp, so a seal is inherited for only 24 hours; the scrub renews it.
- `link` and `unlink` change ctime, which would void the seal of the **other** release and make a rollback hash everything.
  The store compares the status before and after its own call, and carries the seal over if only ctime and the link count changed.
- Breaking a hard link before a repair was considered, and costs a full copy. It is unnecessary: linked files have equal
  content, and only verified bytes are written, so a repair in place fixes both releases.

## Measurements

`BenchmarkInstalledRelease`: 2 GiB in two files, not cached, on ext4 (hard links). Shared 32-core AMD EPYC virtual machine,
load average 13 to 45, three runs (measured). `dd` with direct I/O, just before each run, wrote 2.0, 1.5 and 1.0 GB/s and read 1.7, 1.4 and 1.4 GB/s.

| Operation | Time | GB/s | CPU, s |
|---|---|---|---|
| Renamed files, seal inherited | 7, 8, 9 ms | | 0.015, 0.019, 0.017 |
| Hashing the same files, as after a restart | 1.32, 1.63, 1.19 s | 1.6, 1.3, 1.8 | 7.1, 6.2, 5.4 |
| `verify` | 1.23, 1.55, 1.12 s | 1.7, 1.4, 1.9 | 6.9, 6.2, 5.2 |
| Fix of 2%: read, hash, write and sync | 1.44, 1.75, 1.58 s | 1.5, 1.2, 1.4 | 5.4, 6.0, 5.8 |

All three passes over the data reach at least 84% of that reading speed.

The copy first used every core, and a profile of the parallel passes showed kernel spin locks next to SHA-256.
One run each, at a load average near 100, so only the large differences count (measured):

| Variant of the 2% fix | Time, s | CPU, s |
|---|---|---|
| 32 workers | 2.05 | 22.1 |
| 32 workers, `POSIX_FADV_RANDOM` | 1.90 | 17.7 |
| 32 workers, 32 consecutive pieces each | 1.99 | 15.4 |
| **8 workers** | 1.59 | 7.0 |
| 8 workers, 32 consecutive pieces each | 1.95 | 6.2 |

Read-ahead was the wrong suspect: the worker count is what matters. Passes that only hash still use every core, for faster disks.

## Cloned ranges

A fix of 2% in every file made each server read and write the whole release, on XFS too. The copier now clones the whole blocks of each unchanged run, copies the partial
blocks at its ends, and inherits the source's seal if that is intact afterwards. Cloning the whole file first would be simpler, but serves neither a range that has moved by whole blocks nor a draft.
Identical files are now hard links everywhere, which removed the separate code for whole-file reflinks, and lets a reloaded model find its pages cached.

`BenchmarkInstalledRelease/fix-2-percent`: 2 GiB in 32 files, 41 MiB changed, unaligned pieces, not cached. Shared machine, load average 54 to 135. XFS and Btrfs are on loop devices (measured).

| Variant | Time, s | CPU, s | Read, MiB | Written, MiB |
|---|---|---|---|---|
| XFS, cloned (one run) | 0.16 | 0.17 | 0.5 | 48 |
| Btrfs, cloned (one run) | 0.15 | 0.16 | 0.4 | 42 |
| **ext4, copied** | 1.71, 1.62, 2.10 | 4.3, 4.2, 4.7 | 2,015 | 2,054 to 2,094 |
| ext4, `dd` with direct I/O both ways | 5.61, 3.52, 3.75 | | | |
| ext4, copied with direct writes (a throwaway patch) | 3.06, 4.70, 4.03 | 4.2, 5.2, 4.8 | 2,015 | 2,049 |
| The same in runs of 4 MiB | 3.42, 4.64, 3.76 | 4.5, 5.2, 5.2 | 2,010 | 2,049 |
| ext4, taking over a spare that differs by 4% | 0.16, 0.15, 0.19 | 0.24, 0.24, 0.27 | 42 | 99 |

Direct writes were expected to save CPU time, and saved none. They are probably slower because the buffered write of each partial block waits for all direct writes to the file (not profiled).

## A spare copy on ext4: not shipped

The third release's space could hold a verified copy of the active release, for the next fix to [take over](takeover.md). The last row shows the gain: the server's stage is ten times shorter.
It does not win overall:

- It only helps a fix that touches most files, which is published from the full directory. The publisher then reads everything too, and the copy overlaps that read.
  On separate machines the read ran at 1.9 GB/s and the copy at 1.0 GB/s (measured once), so at 60 GB the spare saves about 28 of 60 s (extrapolated).
- Every release, fix or not, would be read and written once more on every server, just as the new model loads, and the third release's space would never be free.
- A replaced shard or config file needs no copy anyway, and XFS and Btrfs get the same gain for nothing.

## Repeated pieces

256 MiB of zeros in 1 KiB pieces took quadratic time, because each extent searched the piece's repetitions for a written one. Each piece now has one location, which is also the set of held pieces.
That made 262,144 repetitions, written twice, take 13 s. Writing a run of repetitions with one read and one hash made it 0.4 s (measured once each, `TestRepeatedPiecesTakeLinearTime`).

## No hard links for small releases

ONNX refuses external data with a link count above one, so staging a fix kept the active model from loading. Linked releases also share damage. Files are now cloned or copied.
On ext4 that makes a small fix a full copy, so large releases [share files again](shared-files.md). `--skip-rehash` brings links back, except for ONNX models. Linking first and separating after the switch was not built: the hook loads the model in between.

`BenchmarkInstalledRelease/fix-one-file-rehashed`: 2 GiB on ext4 and four cores, three alternating runs on an idle machine (measured):

| Variant | GB/s | CPU, s | Written, MiB |
|---|---|---|---|
| `dd`, one direct read | 2.1, 2.2, 2.1 | | |
| `dd`, a direct copy | 0.94, 1.2, 1.0 | | |
| `dd`, a direct read beside a direct write | 1.0, 1.1, 1.0 | | |
| **Direct read, hash and buffered write** | 1.17, 1.35, 1.24 | 3.4, 3.0, 3.2 | 2,072 to 2,091 |
| With `sync_file_range` after each write | 1.19, 1.11, 1.25 | 3.2, 3.5, 3.2 | 2,552 to 2,595 |
| With 512 MiB of dirty pages instead of 128 | 1.44, 1.25, 1.34 | 2.9, 3.2, 3.0 | 2,067 to 2,100 |

The disk shares one budget between reads and writes, and the copy uses all of it. Per GB, the profile has 0.65 s of SHA-256, 0.30 of writing, 0.27 of reading and 0.24 of syncing.
So writing 1.5 GB/s of decoded deltas would take about 2.3 cores before the decoding (extrapolated).

With real processes and 32 cores, such a machine finished a fix of 2 GB in 1.3, 1.3 and 2.0 s, but copied 4 GB in 4.7, 7.4 and 9.6 s.
Spreading the workers over files gained nothing at 2 GB: 1.4, 1.6 and 1.7 s. We suspected the first touch of page cache in a virtual machine, and tried direct writes again,
now in runs of up to 64 MiB with only their ends buffered (commit 977c1d1). On a shared machine they lost: 0.42 to 0.57 GB/s against 0.76 to 0.95 in the benchmark, and 2.1, 2.6 and 3.7 s against 2.1, 2.4 and 2.5 s
for 1.6 GB with real processes.

A trace of a 4 GB fix on a shared machine then showed the disk as the limit. The server read and wrote each byte once from the first half second on, used 1.5 cores, and had six of its eight workers waiting for direct reads.
The origin read nothing. Eight `dd` processes that copied the same files with direct I/O right after the fix took longer (measured, three runs):

| 4 GB on ext4 | Seconds |
|---|---|
| One direct read | 3.7, 3.2, 6.7 |
| **`publish --base --wait`** | 4.8, 5.2, 7.7 |
| `dd` | 5.7, 6.8, 9.4 |

The runs on the idle machine had no such control, so their spread remains unexplained.

66,000 identical files are now separate inodes too. From `publish` to activation on one server they take 12.7 s, against 16.3 s with links and a takeover at the commit, and 10.1 s in the first version (measured once each).
Creating them on eight workers accounts for 0.5 s of the gain.
