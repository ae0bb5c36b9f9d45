# The agent as a reconciler

## Problem

Publications, urgent fixes, rollbacks, canaries, restarts and repairs all change which releases a node holds and activates.
Handling each as its own transition multiplies the cases. The fixed costs of a rollout may also total only about 1 s.

## Choice

Each pass derives the desired releases from the newest record alone, and every input only wakes the pass. A restart is the first pass.
The manifest travels as a swarm content of one piece, so it has no relay of its own.

A lower-priority release is not opened until the earlier ones are sealed. The store looks for reusable pieces when it opens
a release, so opening an upload early would miss the pieces that its predecessor has yet to receive.

## Fixed costs

Measured from log timestamps: `rackswarm-lab run reuse/rename --size 20MB --uplink-rate 10Mbit`, 480 agents, tmpfs, one run on a shared
32-core machine. The release only renames files, so all of its time is fixed cost: 0.23 s from the start of `publish` to the last activation.

| Milliseconds after the origin commits the record | First agent | Median | Last |
|---|---|---|---|
| Record applied | 7 | 40 | 72 |
| Manifest received, release opened | 76 | 119 | 176 |
| Files linked and sealed | 83 | 133 | 184 |
| Activated | 83 | 134 | 185 |

On a disk shared with other benchmarks, sealing to activation took 5, 6, 34, 55, 153 and 326 ms (measured, 6 agents on loopback).
That is three syncs: the history file, its directory, and the symlink's directory. Writing the history during the download would leave one.
It was not built: the history would then need a third entry for a release that may never be activated.

## Idle cost

| Measured | CPU per agent | Resident memory |
|---|---|---|
| 480 agents in the lab, before a rollout (4 runs) | mean 0.10 to 0.12% of a core | not measured |
| The same, 4 to 12 s after a rollout (1 run) | mean 0.16%, busiest 1.2% | peak 40 MiB during the rollout |
| 3 agents on loopback, 25 to 45 s after 600 MB in 1 MiB pieces | 0.14 to 0.22% | 23 to 24 MiB; 20 MiB before; 117 to 141 MiB at the end of the transfer |

## Memory

Peak of an agent over two successive releases (measured, one run each, two servers at 1 Gbit/s):

| Release | Peak |
|---|---|
| 3 GB of bf16 and a light fine-tune, in default pieces | 149 MiB |
| 60,000 pieces of 4 KiB, the piece count of 60 GB | 74 MiB |
| 1,000,000 pieces of 1 KiB | 618 MiB, then 959 MiB with the second release open |

The timer slack and the two forced collections looked like candidates for deletion, so each was measured again after the scheduler and the store were rewritten.
All stay. The runs were simultaneous pairs on an overloaded machine, so only the differences within a pair count.

| | With | Without |
|---|---|---|
| Periodic collection: peak MiB for 5 GB at 1 Gbit/s | 100, 143, 122 | 129, 164, 170 |
| Collection when idle: MiB afterwards | 27, 29, 28 | 128, 164, 171 |
| Timer slack: CPU seconds per agent, 24 agents at `wide`'s rates | 0.88, 0.77, 0.76, 0.73 | 0.96, 0.84, 0.84, 0.93 |
| The same, 12 agents at `long`'s rates | 3.48, 2.57, 3.19, 3.15 | 3.63, 2.76, 3.23, 3.41 |

**No gain:** calling `debug.FreeOSMemory` 10 and 20 s after sealing left the same 23 to 24 MiB, so it was dropped.

## An abandoned upload on a full origin

This applied while the origin shared the agent's reconciler.

A provisional release stayed open until a newer record replaced it, but that record needs an upload, which did not fit beside it. The origin
was stuck until someone freed space. The reconciler now drops a provisional release while other content is being uploaded, and a release that does
not fit collects and tries again before it reports an error. Collecting first would be simpler, but would lose the pieces that a retry shares with the abandoned upload.
