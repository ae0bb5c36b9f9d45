# Sources: buckets, mounts, and files that change

## Problem

Training jobs write to object stores. From an `rclone mount`, `publish` had read 49% after 90 s, where a directory took 12.6 s: every block of 2 MiB opened the file anew, on 32 workers, and each open starts a stream.
A writer with a dirty shared mapping went unnoticed, sshfs's renumbered inodes counted as modifications, and a blocked read ignored `--timeout`.

## Reading

One dispatcher starts reads in order. A mount gets one handle per file, and hashing runs beside the next read. The secret scan's 4 KiB on either side come with each block; otherwise they would triple the requests.
Pieces that must be read again, after a failover or when the name exists, used to be read one at a time, and now go through the same reader.

The number of requests adapts. A fixed 48 suit a store that limits each request. Behind one shared link they would all finish together, and delay the first and last 192 MiB by 1.6 s at 1 Gbit (calculated).
It grows while a read takes under 300 ms or 1.5 times the fastest. For the same reason a hash segment shrank from 64 MiB to between 8 and 32.

The AWS SDK was chosen over minio-go because its variables, profiles and web identity are the ones that jobs already have. It adds 1 ms and 0.75 MB to the start of every process (measured).

Measured with `go test ./test/e2e -bench BenchmarkSource -benchtime 1x -count 3`: 2 GB to one server behind a cap of 1 Gbit, from `rclone serve s3` behind 1 Gbit and 30 ms, on a busy machine.

| Source | Seconds until active | Read from the store |
|---|---|---|
| Directory | 17.1, 17.2, 17.2 | |
| `s3://` | 17.7, 17.7, 18.0 | 2,004 MB |
| `rclone mount` | 18.0, 18.0, 18.3 | 2,007 to 2,010 MB |

What cost time besides:

- The size report sampled the source after the upload: 0.8 s on S3, and 3.3 s and 470 MB on a mount (1 GB, one run each on a busy machine). The origin now supplies those samples.
- A PyTorch file has a header per tensor, which the parser read one after another. They are prefetched: 200 members take under 10 round trips (simulated).
  Headers that form a chain, as in tar and CTranslate2, still cost one round trip each.

## Changes that no timestamp shows

A write through a shared mapping changes the modification time only when it faults, which a dirty page does not.

| Option | Result |
|---|---|
| Read everything twice | Doubles the time on a mount or a cold disk |
| `fsync` each file first | Waits for the writeback of a checkpoint that was just saved, and does nothing on tmpfs |
| **Probe with a read lease, and otherwise write back the range before reading it** | No writeback unless the file has a writer or another owner |

tmpfs never write-protects a page, and overlayfs passes neither call to the real file, so their files are read twice and compared by CRC-32C.
The same second read settles a changed inode number or change time, so a new hard link is no longer called a modification, and a recent timestamp in whole seconds.

## Blocked reads

Each call runs in a goroutine that the command can abandon. That was not enough: with a stopped `rclone mount`, `publish --timeout 8s` printed its error at 8 s and exited at 18 s, when the mount resumed.
Closing a FUSE file waits for the server, also in a process that exits, and not even SIGKILL ends that wait. A source on FUSE is therefore published by a child process, which reports its exit code and is left behind.
A symbolic link from a local directory into a FUSE mount does not select the child, nor does a configuration file that is a pipe.

## Many small files

66,000 identical files of 8 KiB reach one server in 11.2 to 12.2 s, against 7.0 to 9.1 s before (`BenchmarkIdenticalFiles`, tmpfs, 12 cores, three alternating runs). This is a regression.
Reading a small file in one abandonable call instead of three took the upload from 2.8 to 2.3 s, where it had been 0.7; the rest includes the second read that tmpfs needs.
The publisher's profile is 29% allocation, and 23% the secret scan of each file before the first piece. With those buffers pooled, it took 7.8, 7.8 and 11.0 s (not alternated). Not tried: scanning equal files once.
