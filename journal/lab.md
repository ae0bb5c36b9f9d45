# The lab's design

## Problem

Every speed and safety claim comes from the lab, so it must not trust the product, must cost little CPU beside
480 to 1,000 agents on one machine, and must leave nothing behind. Figures are measured on a shared 32-core VM.

## Storage for the nodes

Eight processes wrote 4.2 GB into preallocated files in 64 KiB pieces, with a sync and a page cache drop every 40 pieces,
and read it back. Three alternating runs, measured:

| File system | System CPU s/GB | Elapsed s |
|---|---|---|
| tmpfs | 4.3, 1.6, 1.7 | 2.6, 0.9, 0.9 |
| tmpfs with `huge=within_size` | 1.9, 1.0, 1.4 | 1.3, 0.8, 1.1 |
| ext4 without a journal, virtual disk | 0.7, 0.8, 0.7 | 2.6, 2.5, 2.3 |

ext4 is cheapest in CPU, but its 1.7 GB/s is close to the 1.2 GB/s that `wide` writes, and 480 agents would share one disk's
queue for their syncs, which real servers do not. The default is tmpfs with huge pages. `full-rate` uses the disk.

## Threads per agent

With 48 agents at `wide`'s rates, run side by side, `GOMAXPROCS=1` used 0.046 cores per agent and `GOMAXPROCS=2` used 0.060,
with the same finishing time (one run each, measured). `wide` and `thousand` use 1.

## Cleanup

Named namespaces need unique names and a cleanup that survives SIGKILL. Anonymous ones, held only by descriptors, need neither.
A leaked tmpfs would hold 48 GB of memory, so the lab restarts itself in a private mount namespace.
Building the network takes 1.3 to 2.2 s for 480 servers and 3.7 to 4.9 s for 1,000 (two runs each, measured).
The lab's own sampling costs 0.04 cores at 480 servers and 0.07 at 1,000 (measured, idle fleet).

## Counters

With segmentation offload, a veth device counts a batch as one packet with one set of headers, and a qdisc counts every segment.
Bytes less 66 per packet is therefore right for both, and offload can stay on. A test sends a known size and checks every hop.

The link check first measured at the receiver. It read 0.75 to 1.10 of the link rate, because a receiver stalls while a lost packet is
resent and then gets a burst. The sending qdisc's counter reads 0.954 to 0.967 unless the machine is saturated, against a limit of 0.956 plus the token bucket.

The machine's CPU use first came from the busy columns of `/proc/stat`. They read 4.2 cores while the fleet's exact process clocks
summed to 5.0, since busy time is sampled at ticks. It now comes from idle time.

## Faults

- **Cut link.** Setting a device down deletes its routes, and senders get an immediate ICMP error. A queue limit of one byte drops silently,
  which is the harder case, and keeps the counters.
- **Disk faults.** A read-only remount is refused while files are open for writing, and a full file system does not fail writes to
  preallocated files. One FUSE view gives full, read-only and slow. Its first version intercepted `Write` and failed nothing,
  because the library calls `Writev`; a test of the fault itself found that.
- **Clock skew.** Time namespaces do not cover the wall clock, and Go bypasses the C library. The lab builds the product with an
  overlay of package `time`, so the product has no test hook.
- **Identifying a release.** Hashing at each activation would add 48 GB of reads to the last second of `wide`. Each release
  carries an empty marker file, and benchmarks hash after the last activation. Tests hash at once.

The slow-disk scenario found that a server whose every write took 250 ms gave no reason in `status`.

## The machine's share of the CPU

`wide` first read 26 cores for the machine against 19.5 for the fleet, and the lab's shaping was the suspect. It was not. On a quiet machine the first run
used 22.7 cores, with 3.9 of steal time, and the second 13.6 against 12.7 for the fleet, with 0.1 of steal (baseline, measured). The host maps a virtual
machine's memory at its first touch, and the guest counts that as busy. The second run also had `fs.fanotify.max_user_groups` raised from 128, and the
two changes were not measured apart. Shaping and sampling therefore cost at most one core.

Filling 110 GB of tmpfs before a series did not remove the steal time of later runs; the machine seems to return free pages to its host.
Eight writers filled tmpfs at 2.8 GB/s, at 27 GB/s directly after deleting those files, and at 5.4 GB/s ten seconds later (measured, one run).
At 25 Gbit that was the limit: `59e263a` took 5.3 and 7.9 floors on `fast-server`. With `fleet.reserve_memory`, which frees touched memory 2 GiB ahead of the fleet's writes, the same binary took 1.33 and 1.54 (24 cores).

The reserve at first had only the size of the copies. The last 2 GB of a run then took 30 to 60 ms per piece to write, probably because the pages of the initial lead are reused last, after the host has taken them back.
With 2 GiB more, writes took below 3 ms to the end (one traced run each). This applies to every distributor and to a baseline, so earlier figures of the `fast` profiles are too slow.

## Labs side by side

To fit more runs, `wide` ran on cores 0 to 19 and a smaller profile on cores 20 to 31. The baseline, measured in floors:

| Profile | Alone | Beside other labs |
|---|---|---|
| `wide` | 1.148, 1.134, 1.139 | 1.137 unpinned; 1.135, 1.162 and 2.101 pinned |
| `long` | 1.120, 1.135 | 1.132, 1.106 unpinned; 1.112, 1.098 and 1.225 pinned |

The last value of each row is from the first minute of a fresh machine. The others differ by at most 0.03.
Three labs on a machine with a load average above 100 are another matter: compressible releases then took up to 0.3 floors longer.

## One disk for nine nodes

`full-rate` missed its target on disk and met it on tmpfs. A `dd` of 13.5 GB wrote 1.6 to 2.0 GB/s, which seemed to clear the disk.
That was its burst rate: 45 GB, the amount that the profile writes, average 0.9 GB/s.
