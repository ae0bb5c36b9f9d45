# An independent check of the promises

## Problem

The tests and the lab's checker were written with the code, and share its assumptions. A model that had written none of it listed the
[promises](../docs/guarantees.md), and checked them with a separate workload and checker that use only the command line, as described below.

## Method

The fleet had 30 agents in 3 sites and 6 racks, an origin, two trackers and an operator. One site ran hooks.

- **Load:** a seeded stream of `publish`, `--stage`, `activate`, `rollback`, `limit`, `pause` and `rotate-key`, with killed and concurrent
  publications. Releases had up to 1,500 files, and shared files and pieces with each other and within themselves.
- **Faults:** SIGKILL, SIGTERM, SIGSTOP, old and empty disks, six kinds of file damage, and silent partitions.
- **Record:** command results, `status --json`, counters, hook logs, and each value of `current` (polled every 20 ms) with the hash of its tree.
- **Checks:** every switch is to a whole release, in an order that the commands allow; no corrupt piece arrives; `--wait` is never early; the fleet
  ends on the last confirmed command; a stall has a reason; caps, reuse, collection and the reload share hold.
- **P3:** after each crash, the disk was compared with the source before the agent restarted.

Three builds with deliberate defects tested the checker. It reported the one without piece hashes and the one without `fsync`. It missed the
one without the order check in a random run, and reported it once the workload staged a release over a canary.

## First round: counts

All are measured, on commits from 9a28952 to ee86501. The runs on virtual machines ended with f7b1450, before `syncfs` was removed.

| | One machine, namespaces | 34 virtual machines |
|---|---|---|
| Runs | 24 | 6 |
| Commands | 762 | 195 |
| Switches of `current` | 6,961 | 1,676 |
| Trees hashed | 10,993 | 2,863 |
| SIGKILL, SIGTERM, SIGSTOP | 1,398 | 101 |
| Old-disk and empty-disk faults | 674 | 73 |
| Damage faults | 1,389 | 80 |
| Partitions | 284 | 10 |
| Power losses, per node | | 589 |
| Wrong trees activated, corrupt pieces received, switches out of order | 0 | 0 |
| Crashes in a download, checked for P3 | 136 | 140, of which 97 lost unsynced pieces |
| Verified bytes lost | 0 | 0 |
| Most bytes downloaded beyond the unverified ones | 184 kB | 0 |

Under SIGKILL and partitions, a rack received at most 106% of its cap in any 5 s. A file of 4.4 GB, and 50,000 tiny files, arrived
intact through eight kills each.

## First round: findings

The random runs missed the first three. They came from reading the rules of order, and then writing the schedule.

| Finding | Outcome |
|---|---|
| `limit` through a cut-off tracker restated its stale state above a confirmed publication, and the fleet stayed split. | Fixed in f7b1450, and rechecked |
| That fix accepted half of the servers as a quorum, so `rotate-key` did the same in an even split. | Fixed in e3cd496, and rechecked |
| `publish` to a restored or empty origin and tracker that reached no server returned 0, and then disappeared. | Fixed in dd925b1, and rechecked |
| Beside heavy writers on the same disk, a release of 1,508 files waited over 3 minutes in one sync, and that run did not converge. `syncfs` was the inferred cause. | `syncfs` was removed in ee86501. The stall was not reproduced. The counts include only a repetition of that run on tmpfs. |
| Six times, a server with a replaced disk activated a superseded release while cut off from the origin's site. | A documented limit |

The checker raised false alarms for an interrupted hook, and for an emptied canary whose selection had been withdrawn. It injected no
stores through a mapping, and so missed the P1 defect that 330f8af fixed.

## First round: speed with latency

Measured from the start of `publish --wait`, three runs each. Agents had one core, and tunnels between the machines used part of it.

| Round trips between sites | Site links | Release | Seconds |
|---|---|---|---|
| 2 ms | Unshaped | 300 MB | 9.95, 9.10, 9.76 |
| 20, 50 and 80 ms | Unshaped | 300 MB | 9.88, 9.19, 10.41 |
| 20, 50 and 80 ms | 100 Mbit/s, so 16 s for one copy | 200 MB | 18.15, 17.30, 17.41 |

New connections delayed the farthest site by about 2 s in the first rollout. In each shaped run one rack received almost nothing for 1 to 1.5 s
and then caught up; the cause is unknown.

## Second round

Another model that had written none of the code repeated the check after the scheduler's redesign, the removal of `syncfs`, and the changes to the
order of records. It then wrote the two fixes of caps below, so those are not independently checked. The first round's scripts lacked these checks:

- **Confirmed data:** publications back to back, with each disk hashed after a crash and before the restart.
- **Twelve directed cases:** each of the three caps under killed and stopped schedulers; a cap after a partition; a pause across a restart of
  every process, then reuse by an urgent fix; one surviving copy; a cut site with stopped peers; retention and rollback; `--percent` and canaries;
  failing hooks; full disks and repair; revoked, foreign and rotated credentials.

All counts are measured, and cover the random runs only. The virtual machines had 20, 50 and 80 ms between sites, and ran 0cf6842 with the change of f2bc030.
Only the scheduler, the status of an unreachable source and the garbage collection changed afterwards. On b7e4c0e, the 18 directed runs passed too.

| | One machine, 98995d8 to b7e4c0e | One machine, full pass on b7e4c0e | 34 virtual machines |
|---|---|---|---|
| Runs | 31 | 6 | 3 |
| Runs that failed, both on a cap | 2 | 0 | 0 |
| Commands | 579 | 145 | 152 |
| Switches of `current` | 5,652 | 1,172 | 1,950 |
| Trees hashed | 8,360 | 1,950 | 2,608 |
| SIGKILL, SIGTERM, SIGSTOP | 2,115 | 401 | 32 |
| Old-disk and empty-disk faults | 334 | 94 | 23 |
| Damage faults | 878 | 286 | 24 |
| Partitions | 223 | 42 | 4 |
| Power losses, per node | | | 416 |
| Wrong trees activated, corrupt pieces received, switches out of order | 0 | 0 | 0 |
| Crashes in a download, checked for P3 | 862 | 62 | 110, of which 91 lost unsynced pieces |
| Crashes after a confirmation, checked for the release | 50 | 0 | 86, of which 6 on the origin |
| Verified bytes or confirmed releases lost | 0 | 0 | 0 |
| Most bytes downloaded beyond the unverified ones | 184 kB | 0 | 0 |
| Highest rack ingress in 5 s, of the cap; the bound is 110% | 116% | 100% | Not recorded |
| Superseded release activated from a replaced disk in a partition | 7 | 1 | 0 |

A fourth run on the virtual machines ended after three commands, on a defect of the workload script, and is not counted.

| Finding | Outcome |
|---|---|
| A server that was cut off alone elected itself. On its return, two schedulers each leased at the full cap for about 1 s. | Fixed in f2bc030. A directed case read 115, 126 and 114% of the cap before, and 98% three times after. |
| A rack that lagged behind its site burst above its cap. The site shared one estimate of the piece size, which the tiny files of the other racks had lowered. A change of scheduler was the first guess, since one coincided with each burst. | Fixed in b7e4c0e. The two seeds that had read 114 and 109% read 100 and 103%. Egress and site links still share one estimate. |
| A staged or killed publication outranked a confirmed rollback across a partition, and the fleet stayed on two releases. | Fixed in 0cf6842, and rechecked |
| After one publication from a clock 6 hours ahead, later commands worked. But `publish` to an empty origin and tracker that reached no server warned, returned 0 and was superseded. `rollback` then activated it. | A documented limit |

### Changed tests

Every test changed from 6e4a8ee to 579e3b2 was compared with its earlier form. No scenario changed, and no fault test had its limits or seed relaxed.

| Change | Verdict |
|---|---|
| `FuzzParse` lost its check that pieces cover the files, and the progress test its literal control sequences | Less strict; both restored in 05625ea |
| `TestPartitionIsDetectedAndHeals` skips where the kernel refuses a socket filter | Less strict without privileges; it runs as root |
| The test of an isolated tracker, since replaced, expects `pause` to warn instead of fail | Follows a documented change, and still checks a refusal with `certificate revoke` |
| The end-to-end harness polls less often as it waits | Its hang timeout of 90 s can run up to 10% longer |
| All others | Renamed, moved, equivalent or stricter |
