# Jitter: which delay to yield to

## Problem

[Receive windows](receive-windows.md) took any one-way delay beyond 3 ms for a queue. On an idle 40 ms path whose delay wanders by 20 ms, a rollout took 8 to 10 floors, and plain TCP 1.1.
A window of rate × base round trip loses a share of its rate in each round trip that is longer, so it collapses until its few kilobytes of budget explain the delay.
The same happened without any configured jitter whenever the machine was busy, because the lab's delay line runs in user space.

Figures marked *model* come from `flowcontrol/model_test.go`: windows through one queue at 1 Gbit. The others are measured, in single runs, on a machine that other work kept at a load of 40 to 230 on 32 cores, so they include its stalls.

## What one importer can know

Three designs let each link estimate the jitter itself. All filled a jittery path, and all failed beside a service. They were prototypes with their parameters in a file; the commit that added `journal/jitter-prototypes.txt` holds their code.

| Design | Jitter of 20 ms | No jitter |
|---|---|---|
| A tolerance that doubles while the delay exceeds it although the window has yielded, and halves otherwise | 0.90 to 0.95 of the link (model); 1.22 to 1.27 floors | Eight links that pause at random kept 100 ms queued (model), or 15 to 35 ms with a cap. `service/site-link`: uploads took 3.6 times as long instead of 1.8, with 28,600 drops instead of 580. |
| The same on a window of rate × (base + tolerance + headroom), which has no integrator to overshoot | The same | Even without any tolerance, `service/peak` slowed uploads 2.06 times instead of 1.57, and `service/site-link` took 1.40 spare floors instead of 1.16. |
| All links drain their queues together every 625 ms, and the spread of the delay that remains is the jitter | 0.94 (model); 1.32 floors | Draining every 312 ms cost 6% of a clean path (model). `service/site-link`: uploads 3.8 times as long, and 16,600 drops. |

**Wrong guess: a link's own control loop bounds its own queue, so what exceeds that bound is not its own.** It is its siblings'. Fifteen links cross one uplink, on several hosts, and each pauses when its leases run out and resumes with its old window.
To every other link that looks exactly like jitter. One link's tolerance raises the queue, the others adopt it, and the base delay then absorbs the rest.
The drains failed because a link with a larger window than it uses, or with many connections of one segment each, does not drain.

## What the scheduler can know: a search through four tolerances

The sum of a site's imports has no siblings. A delay at the full rate is the rollout's own, and a delay at a lower rate is not.

| Rule | Result |
|---|---|
| Try a step for one round of 0.5 s, and keep it if the sum changes by a tenth | 1.98 floors. The sum falls seconds later, since the racks first exchange their backlog, and it recovers as slowly. |
| **Lower the tolerance while imports are delayed at 85% of their best rate or more, and raise it while they are delayed below that** | 1.27 floors. In `service/site-link` it is 0 from the fourth second, apart from 3 s at 6 ms: uploads 1.97, 519 drops. |

Three corrections followed from further runs:

| Fault | Evidence | Correction |
|---|---|---|
| The first 18 ms also applied to slow links between adjacent sites, whose least budget already queues 19 ms | `wide` took 1.34 floors with 22,000 drops, at a load of 510 | A link tolerates at most four times its site's round trip, and a rack only what its budget does not cover. |
| A tolerance above the length of the queue hides every delay, so it never fell | 54 ms for the rest of a run with 50 ms queues | It also falls after 3 s at the full rate. |
| One slow round led to 54 ms | The same run | That step needs a rate below 72% of the best. |

It costs a queue of up to 21 ms in the first seconds of a rollout into a remote site, and on a jittery path about 0.4 s each time that a lower step is tried. Starting at 0 would spare the first, but the sum then never shows a best rate.
A site without imports from other sites keeps no tolerance, so the service scenarios inside a site are as before.

That search is in commit `575d27ee`. It slowed the uploads of `service/site-link` 2.0 times instead of 1.7, since every rollout kept 18 or 6 ms queued for its first five seconds.

## The rule that replaced it

From here on, figures are measured on 3 to 5 cores of a virtual machine whose host stole up to a tenth of their time, unless a row says otherwise.

**A long minimum filter is not enough** (reasoned, not built). A standing queue does raise the minimum and jitter does not, but only while the window is too small. A window that fills the link
also fills the troughs of the jitter with its own queue, and the peaks that remain look like a service's bursts. Filling 96% of the link that way would keep about 9 ms more queued beside a service.

| Rule | Jitter of 20 ms, floors | `service/site-link` |
|---|---|---|
| No jitter, for comparison | 1.21 to 1.25 | |
| A fixed 12 ms | 1.30 to 1.39 in four runs, and 1.67 and 2.63 on a contended host | |
| One round below 55% of the peak of all imports starts a tolerance | 1.44, 1.48. The racks first exchange their backlog, which hides the collapse for 2 to 4 s. | |
| Below two thirds, counting only what the remote imports sustain; 30 s if it follows an expiry closely (`0934fc8c`) | 1.47 to 1.75. BBR recovers from each collapse over seconds. | Mostly better than `c0ddc4a6`, but 2 of 25 runs took uploads for jitter, overflowed the queue for the rest of the run, and added 1.4 to 1.6 s to the p99. |
| **Most imports stay delayed for three rounds, while their rate is below 80% of its peak** | 1.27, 1.31 on one host; 1.38 to 1.59 on another | No such run in 15. See [the benchmarks](../docs/benchmarks.md#sharing-links). |

Beside the service, the median delay of a round alternates between 0 and 3 to 5 ms, because each upload's queue ends as soon as the windows yield. With jitter it is 2 to 8 ms in every round.
The tolerance derives from the spread of those delays, so a greedy flow's standing queue gets none. At 20 Mbit the first 10 ms cost a hub 0.06 floors (simulated), so the least budget still counts against the tolerance.

**Wrong guess: the measured capacity tells a slow uplink from the first round on.** CUBIC's slow ramp made a fast uplink look slow, so its budget seemed to cover the jitter, and the tolerance stayed 0:
1.36, 1.51 and once 4.01 floors. The first tolerance now applies whole for up to 4 s, and while the rate rises by a quarter per round: 1.23, 1.25 and 1.28. With 5 and 50 ms of jitter, one run each took 1.32 and 1.89; neither was traced. A start that stalls for longer can still end in that state.

### In the simulator

`network/jitter` with 2 GB takes 1.06 to 1.08 floors with up to 20 ms of jitter or 1% loss, and 1.12 to 1.15 with 50 ms; without a tolerance, about 1.5 (simulated). Its windows open at once, so it misses the costs below.
Scenarios without jitter or loss still run without a tolerance. With it, two tests on seeds that lie at their limits changed sides: `queue and timeouts follow stalls` (a median of 1.588, limit 1.58),
and the expected failure `TestSiteRecoversAtOnceWhenOneOfItsTwoRacksBecomesSlow` (1.18 and 1.20, target 1.2). All others passed.

## What stands in the way of 1.2

The case takes 20 s, which leaves 3 s beyond the headers.

- CUBIC leaves slow start at the first delay (HyStart), and then grows by 5% per round trip: the imports reach 21, 76, 146, 218 and 310 Mbit/s in their first rounds, and 38, 141, 355 and 393 with Reno, which has no such exit.
  Reno until the first loss gained about 0.04 floors in one run. It was not kept, since that exit also limits the overshoot that a service feels.
- The first tolerance must end to protect a service, and the evidence then takes about 2 s in which the remote imports fall to half. That repeats every 30 s.
- With a tolerance, the remote imports queue at the uplinks, and the imports from the other racks yield to that queue. Even a fixed tolerance was 0.08 floors behind a path without jitter.

Not built: while a tolerance applies, all long links could drain together every 1.25 s and report the delay that remains. That tests the response to our own rate directly, without any collapse, for about 2% of the link.
Probes on the idle path would cost nothing, but cannot see jitter that starts later.

## The window law

Each change alone, in the model, where a 2 MB upload leaves slow start at 5 ms of queue.

| Change | Before | After |
|---|---|---|
| On a long path, no growth while the latest probe shows a queue. The minimum filter shows it two round trips later. | Upload slowdown 2.30 at 40 ms | 1.64. On a short path it cost stalling hosts 5% of the link, so it does not apply there. |
| A window removes a third of its excess per period, not half | 0.65 of the link with 15 ms of jitter and no tolerance | 0.86 |
| A deficit widens the window | A queue of 50 ms in the other direction left under 0.6 of the rate | 0.70. Seeking the whole budget gave over 0.9, but slowed the uploads of `service/peak` 1.85 times instead of 1.67 (measured). |
| The window may fall to half of rate × base round trip | An overestimated rate kept 6 ms queued beyond the noise (measured) | About 4 ms, with the slower gain |
| Cap the window at rate × round trip when a queue appears | 0.975 of the link between stalling hosts | 0.92. Not kept. |

The typical queue was removed too, and came back: beside a greedy flow, 500 MB took 3.6 floors without it and 2.3 with it, in one run each. With 200 MB the rollout still gets less than with `c0ddc4a6`.
Its links take the standing queue for their base, the probes of the budget then fail by chance and wait for up to 16 s, and the sources' windows shrink meanwhile. Dividing the budget among the running leases alone gave 2.0 and 5.4 floors.

The startup window, the saturation state and the halving of an idle window are gone; restoring the halving made no difference in six runs. The imports of a rack with a saturated egress were not measured again in a site of hundreds of racks.

## Busy hosts

A probe's arrival time now comes from the kernel (`SO_TIMESTAMPNS`), and the sender reads its clock right before the write. So neither end's wait for a core counts. Its gain by itself was not measured, and nothing ran on separate machines.
Time that a hypervisor steals still counts as a queue inside a site.

## Tests that changed with the window law

No second reviewer has checked the first two.

- `TestQueueThatTheBudgetExplainsIsNoBurst` requires under an eighth of the budget instead of exactly an eighth, since that lower bound is deleted.
- `TestImportsInsideASiteTolerateNothing` is deleted, since such imports no longer reach the tolerance.
- `TestWindowCoversReverseQueueWhileDataQueues` is a regular test, with its original limit. The effect on hundreds of racks is not measured.
