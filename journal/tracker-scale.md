# Trackers for 10,000 servers

The latest changes in this entry were [taken out](reverted-speed-work.md).

## Problem

A burst of 10,000 connections made trackers unavailable. A model measured 45 s from a restart to the first command, with agents on the tracker's cores.
The goals are 5 s, `status` within 1 s, under one core in a rollout, and that an overload sheds reports and never commands.

`rackswarm-lab tracker-load` repeats this with separate cores. At `f80c423`, one tracker listed 30 of 10,000 servers after 20 s, and every command, `status` and the dashboard failed, also 20 s after a restart.
I had expected handshakes to dominate. The profile had 43% in `proto.Marshal`: each session encoded its own copy of the membership. Three trackers were not run at that commit.

## Membership

| Option | Verdict |
|---|---|
| A node gets its rack, its site and contacts in other sites | Rejected on paper. An agent without a tracker counts a majority of all servers, and an emptied tracker learns the whole fleet from its first node, so that one site cannot pass for the fleet. Both would need replicated counts, with a new safety argument. Leases name sources in any site. And with half of the racks in one site, the bytes would fall by less than four times. |
| A version for each session, from a change log | It saves the scan, but not the encoding, since no two sessions have the same pair of versions. |
| **Whole tables, in shared batches** | Sessions move between the same few states, so a delta is encoded and compressed once. A tracker's messages per second do not grow with the fleet. |

One part is still quadratic: N empty nodes each receive N entries from each tracker. A table of 10,000 with random names has 591 kB, and 165 kB compressed, so a fleet's first start costs a tracker 1.6 GB. A restart of nodes with their disks sends only changes.
A real node spends 11 ms on each batch (`BenchmarkMembershipDelta`), and rewrites its 0.6 MB file. The generator's agents do neither.

Two rules keep batches from weakening the witnesses. A new record closes a batch at once, so each holder knows the nodes that preceded it. And `is_caught_up` waits for a batch from after the confirmation.

## Admission

| Option | Verdict |
|---|---|
| Exponential backoff in the nodes | Rejected on paper. Catch-up would have to wait for its cap, and released nodes would not have it. Only a refusal for a limit backs off. |
| A queue in order of arrival | Rejected on paper: nodes give up after 3 s, so a long queue serves only those that are about to leave. |
| **A queue after the ClientHello, newest first** | ALPN separates nodes from operators and members before any cryptography. Nodes keep their delay of 0.25 to 1 s, and the tracker knows when it has delayed one. |
| Cheaper handshakes | Not built. One costs 0.63 ms: 37% key exchange, and 31% the client's certificate. Dropping ML-KEM would weaken the connection, and resumption after a restart needs a ticket key on the disk. |

Catch-up assumed that 2.5 s suffice for every node to reconnect, and the controller that 5 s do. Neither held under load. Catch-up now waits up to 12 s for the end of an overload, and silence counts only from there.
The cost is that a lasting overload, or a flood of connections, stops bakes, and delays halts for silence. A silent server still keeps its slot.

## Each change by itself

Each row removes one change from an otherwise complete build, with one tracker on four cores and the agents on four others. Each is one run, three at a time on a machine with a load average near 50, so differences below about 10% are noise.

| Without | Command during the joins | Until all are listed | Cores in the rollout | Command after a restart, with disk and empty |
|---|---|---|---|---|
| Nothing | 1.2 s | 19 s | 1.04 | 6.8, 6.9 s |
| Deltas that are encoded once and compressed | 1.4 s | **4,009 after 32 s** | **Failed** | **17**, 5.9 s |
| The handshake queue | **5.1 s** | 21 s | 1.15 | 5.8, 8.5 s |
| Threads that grow with the fleet: two, not four | 1.6 s | 23 s | 0.97, unfinished after 32 s | **10.2, 9.3 s** |
| Intervals of the controller, the snapshots and the file that grow with the fleet | 1.1 s | 17 s | **1.47** | 6.7, 7.5 s |
| Batches 2 s apart, not 0.5 s | 1.1 s | 18 s | 1.16 | 6.7, 8.4 s |
| `GOGC=200`, which costs 330 MiB | 1.8 s | 21 s | 1.11 | 7.0, 6.5 s |
| One session at a time at the mutex | 0.9 s | 16 s | 1.06 | 4.6, 6.1 s |
| Waking the witnesses 0.1 s early | 1.0 s | 17 s | 1.09 | 6.4, 6.8 s |

The last two gained nothing alone. Any other wake-up sent the record too, and the witnesses' answers queued behind all others.
Now witnesses and origins bypass that gate, and a new record closes it for 0.1 s. With three trackers, that cut the commit of a release from 1.39 to 0.30 s, and a command after the leader's loss from 2.41 to 0.46 s.

Three changes have no row, only their share of a profile before and after: assignments that are derived once and compared undecoded (7.6% of 2.7 cores, then 4.4% of 1.3),
a relay by buckets of names (5.5%, then under 2%), and an incrementally sorted member list (not measured). Under churn the tables of two trackers always differ, so each follower had sent all reports twice a second.

## Repeated work

A second profile, of three trackers, was flat too. These changes have only their share of it, since they were measured together.

| Change | Share before |
|---|---|
| A pass compares an entry only after it or the report has changed | 3.6% |
| The list of sessions is kept, and a pass reads no hello | 2.8% |
| The signature of the last certificate is not verified again, which helps only fleets that share one | 6.8% of a restart |
| Passes 0.15 s apart, not 0.5 s, until the first confirmation | |

| One run each | Load average | Cores of the survivors | Of the killed leader, with its restart | Command after a restart, with disk and empty |
|---|---|---|---|---|
| Before, with the profiler | 28 | 1.07, 1.16 | 1.43 | 4.6, 5.1 s |
| Before; the rollout took 35 s, not 28 | 56 | 0.93, 1.03 | 1.26 | 4.8, 5.4 s |
| After | 30 | 0.95, 1.00 | 1.26 | 4.5, 4.7 s |

The three trackers together took 104 and 112 CPU seconds for the rollout before, and 92 after. The leader's restart alone is about 11 s, or 0.4 core over a rollout, so it stays above one core.

## A third profile

The cache of encoded reports for status streams was written with the changes above, but only its test called it. A model found that by reading the stream's code.
Each change here has only its share of the two survivors' profiles, in one run before and one after all of them.

| Change | Function | Before | After |
|---|---|---|---|
| A status stream uses that cache | `serveStatusStream` | 8.0% | 6.1% |
| No search for replaced entries if every change has added a name | `listEntries` | 1.3% | 0.1% |
| The relay looks up only the nodes that the leader may lack (overlaps with the previous row) | `listRelayedReports` | 1.8% | 0.8% |
| A report does not enter the large stack frame of `followRecord`. Other calls then grew the stacks. | `runtime.copystack` | 4.4% | 4.2% |
| One map lookup for each link, not two | `addTraffic` | 2.8% | 2.6% |
| Rate meters are not rebuilt for the same releases | `setDetails` | 1.1% | 1.0% |

The last three are within the noise. In the runs below, the builds before and after alternated, at load averages of 18 to 42. The first run of each, and that with `GOGC=400`, had the profiler.

| Build | Cores of the busier survivor | Of the killed leader | CPU seconds of three trackers | Of the agents | Peak MiB |
|---|---|---|---|---|---|
| Before | 1.00, 1.02, 1.14 | 1.24, 1.27, 1.39 | 92, 91, 104 | 140, 134, 156 | 1,141–1,201 |
| **After** | 0.90, 0.94, 0.92 | 1.21, 1.21, 1.23 | 82, 89, 84 | 128, 127, 133 | 1,139–1,227 |
| Also `GOGC=400` (`6fdf3a94`, reverted) | 0.91 | 1.15 | 84 | 137 | 1,807 |
| Also batches 4 s apart (`2738adff`, reverted) | 0.88 | 1.22 | 79 | 122 | 1,506 |

The agents' code was the same in all runs, and their CPU time fell almost as much as the trackers'. So part of the 11% is the machine's load; the profiles account for about 4%.
`GOGC=400` cut collections and stack copies from 19% to 10% of the profile, but the total did not fall, and the memory came close to the documented 2 GiB. Slower batches double the wait of a new server, for a gain within the noise.
The goal of one core is missed by a tracker that restarts in a rollout, and, by extrapolation, by every tracker on cores that are 1.5 times slower.

## A fourth profile

Each change has only its share of the two survivors' profiles, in one run before and one after the first five.

| Change | Quantity | Before | After |
|---|---|---|---|
| Reports of rollouts sample the fleet every 3.5 s, not 1.75 s, which halves their resolution | `runObserver` | 10.0% | 5.8% |
| A new state of the controller reassigns only the servers whose entries differ | `publishAssignments` | 4.3% | 2.2% |
| A message is encoded into a pooled buffer, and not copied | Allocations of one tracker in 22 s | 2.2 GB | 1.2 GB |
| The members send membership batches in round-robin order, so each sends a third | `writeMessages` | 18.0%, 13.7 s | 20.4%, 11.3 s |
| A handshake has its own goroutine (`9ab7711c`, reverted in `0442809f`) | Peak MiB with 2,000 agents, three runs | 274–293 | 276–293 |
| After its catch-up, a tracker waits a second for a leader before it searches for a majority of the servers | Mutex held by that search | 0.2 s | Not profiled |

I had guessed that the stacks of the key exchange made up the peak memory. The separate goroutine changed neither that nor the CPU time.
The runs below alternated in the order of their columns, on 24 cores of a machine with load averages of 22 to 169. The first two runs after the changes still had that goroutine.

| Build | CPU seconds of three trackers | Of the agents | Ratio | Cores of the killed leader | Of the busier survivor | Command after a restart | After an empty one |
|---|---|---|---|---|---|---|---|
| Before | 103, 97, 78 | 163, 153, 118 | 0.63, 0.63, 0.66 | 0.95, 1.32, 1.02 | 0.82, 1.05, 0.86 | 5.5, 4.9, 3.9 s | 7.1, 5.4, 4.1 s |
| **After** | 84, 92, 73 | 149, 153, 130 | 0.57, 0.60, 0.56 | 0.91, 1.09, 0.98 | 0.74, 0.87, 0.77 | 8.3, 4.1, 4.1 s | 8.8, 4.6, 4.1 s |

The load stretched the rollouts from 29 s to as much as 41 s, which lowers the cores, so the ratio is the better measure: about 10% less. By extrapolation, the killed leader still needs 1.1 to 1.2 cores of the Zen 3.
The restart has not measurably changed. Handshakes are 55% of its CPU time, and catch-up ends only 1.25 s after the last dropped connection.
Resumption was rejected on paper: it keeps the key exchange, and the certificates are under a third of a handshake. One run with `GOGC=300` took 104 CPU seconds against 107, and 376 MiB more.

## Limits

Removing more than 1,024 servers at once dropped tombstones before any node had them, and the nodes' tables brought the names back (`TestRemovalOfALargeSiteReachesTheNodes`). A table now keeps 16,384.
A generation watermark would also drop a server that was added concurrently and is down, which may hold the only copy of a command.

A node's call for history left an idle connection for a minute, so 10,000 new nodes needed 20,000 of 16,384 connections. The tracker now closes it.

## What remains

The profile of a rollout is flat: system calls 14%, the controller 11%, one status stream 9%, garbage collection 9%, the observer 7%. By goroutine, the third profile had 27% in the sessions' readers and 22% in their writers, so a large gain needs fewer messages for each node. Every pass and every snapshot still visits the whole fleet, and each `--wait` costs a tracker about 0.09 core.
Incremental snapshots were not built, since `status` met its goal. A restart is bound by 10,000 handshakes, or about 12 CPU seconds in all, so a tracker with two cores misses the 5 s.

In the run without shared deltas, the controller suspended racks for 14 granted servers that seemed silent. The agents' own cores were saturated, so they may have been.
Reading the code then found one wait that the tracker causes and had not counted as an overload: that for a slot to upload a table (`TestWaitForAnUploadSlotIsNoSilence`).
