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

## What the scheduler can know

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

The simulator models neither jitter nor the tolerance, and runs with `MaxJitterTolerance` 0. With the default, the three more bytes in each directive alone moved at least ten of its seeded cases across their limits, in both directions,
for example from under 3 floors to 6.4 in `TestHealthyServerAmongMixedDegradationsIsNearItsFloor/1088`. Those cases depend on their seeds more than on the rules that they test.

## Busy hosts

A probe's arrival time now comes from the kernel (`SO_TIMESTAMPNS`), and the sender reads its clock right before the write. So neither end's wait for a core counts. Its gain by itself was not measured, and nothing ran on separate machines.
Time that a hypervisor steals still counts as a queue inside a site.
