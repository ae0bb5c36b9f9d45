# The fixed time of a rollout on a fast link

The latest changes in this entry were [taken out](reverted-speed-work.md).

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

## The first leases

On the idle Zen 3, the server of `fast-server` opened the draft after 76 ms, but had only 42 MB after 223 ms. It then stayed 250 ms behind the link's rate.
A trace on a busy Zen 5 showed that its leases ran out until 450 ms: a window starts at six, and doubled once per batch of results. The simulator does not show that loss.

| Traced variant with 3 GB, one run each | The 512th piece arrives after, ms |
|---|---|
| Unchanged, with 8 or 12 upload connections | 357, 371 |
| A first window of 64 leases | 321 |
| Also four stripes and a larger receive window from the start | 323 |
| Also no garbage collection in any process | 272 |

A first window of 64 would make transfers late on slow links. So a window follows half of its rate over one latency, and `publish` does not collect while it fills its 256 MiB.
Together with 12 connections they [gained 0.1 s](upload-rate.md#each-change) on Zen 5. On Zen 3, with 16 connections, the rule for windows [gained nothing](upload-rate.md#on-the-idle-zen-3) by itself.

| Where the window follows that rate | Simulator tests that missed their limits |
|---|---|
| Everywhere | Five. Bypassing a slow hub took 2.75 bounds instead of less than 1.5. |
| Above 150 MB/s, at latencies below 50 ms | One: a long link between split sites carried 7.7 GB in 12 s instead of 8.2 |
| The same, without changing the peak rate that other rules read | Two |
| **Above 150 MB/s and below 50 ms, in a fleet of one group** | None |

Larger fleets thus keep the slower start. We did not trace why it suits them.
