# The fixed time of a rollout on a fast link

## Problem

At 10 and 25 Gbit a floor is 1.3 to 3.2 s, and the links idled for about 0.5 s of it. A trace of every event and window sample showed where.
The machine and the noise are as in [forwarding.md](forwarding.md), which has the combined result.

## Causes

| Cause | Change | Result |
|---|---|---|
| A rack's members import different hash segments, and announced them after 150 to 225 ms. A new draft also used up the burst of reports, so each further one waited 50 ms. | Batch for at most an eighth of the newest draft's age. | Pieces start to enter a rack after 0.1 to 0.2 s instead of 0.3 to 0.6 s. |
| A window stayed under 50 KB for 60 ms, since its rate is measured only over 20 ms without an idle moment. | Follow the rate of each sample at first. | It passed 750 KB after 40 ms instead of 130 ms. |
| That rule ended at the first queue, and a busy host's 0.2 ms passed for one. | Keep it for 500 ms, less twice the queue. | `fast-racks`, 1.2 GB: 1.30, 1.25 and 1.27 s fell to 1.24, 1.23 and 1.23 s. |
| One connection carries 1.2 to 2 GB/s, and each doubling took a trial of 150 ms. | A stripe for each 600 MB/s, without a trial | With the next row, `fast-server --size 4GB`: 1.30 and 1.30 floors fell to 1.23 and 1.22. |
| Hash segments and the manifest waited behind the queued pieces, so the leases ran out at the commit. | A separate stripe for far smaller contents | The slowest 100 ms after the ramp-up rose from 1.4 to 1.7 GB/s to 2.1 to 2.9 GB/s. |

From the last piece to `current` takes a few milliseconds on tmpfs. About 0.2 s remain. Of those, 60 to 80 ms pass before `publish` writes its first record.

## A killed scheduler

`faults/fast-racks-killed` kills two distinct servers of one rack: the scheduler, and its first standby. The second standby waited 450 ms after the reset, but the leases last about 300 ms.
It now waits 100 ms or four round trips. The cost is a second scheduler for a moment, if the first standby is slower than that.

With [imports that wait for the rack](forwarding.md), the scenario took 1.20, 1.18 and 1.16 floors, against 1.26 and 1.39 before.
`fast-racks` took 1.20 beside the first two runs and 1.12 to 1.14 beside the third. Four agents leave more CPU time than six, which favors this comparison.

## What failed

- **Huge pages for frame buffers** (commit aa3fe37a). The origin's page faults fell from 0.11 and 0.09 s/GB to 0.07 and 0.05, but `fast-server --size 4GB` rose from 1.23 and 1.22 floors to 1.26 and 1.27.
- **Shorter batching after every change of any content.** Three simulator tests missed their limits. Only a draft has the chain of messages that needs it.
- **A stripe for each 1,000 MB/s**: 1.40 and 1.25 floors in `fast-server`, against 1.16. A single unpaced connection saves a third of the time in socket calls, but stops at 2 GB/s.
- An [earlier model](fast-path.md) had cleared the receive window of blame. The trace showed requests that run out, and hosts that delay probes.
