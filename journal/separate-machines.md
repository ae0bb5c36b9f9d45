# Running the lab on separate machines

The latest changes in this entry were [taken out](reverted-speed-work.md).

## Problem

One machine shares its cores, disk and clock among all agents, so it can hide or invent bottlenecks. A run on hundreds of machines
needs the same topology, faults and checks, and the lab should not need a way to execute commands remotely.

## Choice

Every machine runs the same command with its own index. The steps' triggers become fixed times from a common start, so the labs never
communicate, and a fault that cuts the network cannot break the measurement. The price is that a step cannot depend on the fleet's state
(`@schedulers`, real progress), and that every `wait` takes its full length. Routers have their own machines, since a link's limit applies to the sum of its flows.

All figures below are measured, once each, on AMD EPYC virtual machines with one core per server and two to four per router. Their network
is tunnelled in user space, and their speeds differ between machines by up to a factor of 2, and between runs. Every server that activated had correct bytes.
Headers cost 1.045 floors at an MTU of 1450, and 1.007 at 8950 or 9000.

## First runs, on 30 machines

With 100 Mbit uplinks and an early, uncommitted version of the swarm:

| Sites × racks × servers | Release | MTU | Faults | Floors | Copies into / out of a rack | Busiest machine |
|---|---|---|---|---|---|---|
| 3 × 2 × 3 | 1 GB | 9000 | None | 1.041 | 1.006 / 0.59 | 0.47 of its cores |
| 1 × 1 × 25 | 600 MB | 1450 | None | 1.060 | 1.002 / 0.00 | 0.51 |
| 3 × 2 × 3 | 1 GB | 1450 | `faults/combined` | **1.712** | 1.038 / **1.39** | 0.43 |

The last run missed its limit of 1.5. With a site link cut, one rack of the transit site sent at its uplink's rate from shortly
after the urgent fix until the end, while other racks sent far less.

## The site router was the limit

At first each uplink was a segment between the rack's gateway and the site's router, as on one machine. The router of the origin's site
then forwards one copy per rack and one per site link: nine uplink rates at 1,000 machines.

| Uplinks end at | Commit | Topology | Uplink | Sent by the origin | Floors |
|---|---|---|---|---|---|
| The site's router | 6e4a8ee | 3 × 2 × 3, 800 MB | 100 Mbit | 400 Mbit/s | 1.041 |
| The site's router | 6e4a8ee | 3 × 2 × 3, 2 GB | 200 Mbit | 540 of the 800 Mbit/s needed | **not finished at 1.3** |
| The site's router | 6e4a8ee | 3 × 2 × 3, 2 GB, `faults/combined` | 200 Mbit | about 540 Mbit/s | 1.262 |
| The site's router | 6e4a8ee | 1 × 1 × 18, 800 MB | 200 Mbit | 200 Mbit/s | 1.028 |
| The core's bridge | 7e88340 | 3 × 3 × 2, 900 MB | 180 Mbit | 900 Mbit/s | 1.035 |

The report's busiest machine did not show the limit, because the router used only 1.1 of its 4 cores. The link series did: the sum through
that router stayed near 540 Mbit/s however the swarm divided it. The likely cause is a single-threaded tunnel. Gateways now attach to the core's
bridge and shape both directions themselves, so the router carries only the site links. The last row also has a newer swarm, so it is not this change's gain alone.

## One failed machine must not void a run

The merge used to need every record and every activation, and a late machine refused to run. The unfinished run above therefore printed no figure at all.
Now each of the three is a named violation, and the other machines are still checked and measured.

## At full size

All with 2 GB of random bytes, 100 Mbit uplinks (a floor of 160 s), 200 Mbit site links and an MTU of 8950. The machines' network delays packets
on a path that has been idle for half a minute, so each machine also sent one datagram every 12 s to its neighbours, outside the lab.
After `faults/combined`, two added steps resumed the paused servers and waited for them, so that their bytes were checked too.

| Machines | Sites × racks, servers | Commit | Faults | Floors | Copies into a rack / out of a rack / into a site | Tracker cores |
|---|---|---|---|---|---|---|
| 499 | 4 × 3, 480 | ee86501 | None | 1.026 | 1.004 / 0.75 / 1.011 | 0.038 |
| 499 | 4 × 3, 480 | ee86501 | `faults/combined` | 1.068 | 1.018 / 0.88 / 1.027 | 0.024 |
| 1,000 | 4 × 6, 969 | 7db84d1 | None | 1.032 | 1.006 / 0.88 / 1.021 | 0.035, then 0.019 idle |
| 1,000 | 4 × 6, 969 | 7db84d1 | `faults/combined` | 1.055 | 1.020 / 0.94 / 1.035 | 0.026 |

With faults, the floors are those of the servers that were not paused, and the tracker's mean includes the time after it is killed at 0.8 floors.
No machine was late or missing, and no run missed a limit of its scenario.

- **Clean runs.** Uplinks carried payload at 97 to 99% of their rate after the first seconds. A new record reached all nodes within 0.14 s of the first.
- **The urgent fix.** Uplinks fell to as little as 86% for about 16 s after it. Behind the cut link, where no tracker is reachable, its record took up to 1.3 s.
- **The cut link.** At 480 servers, the site behind it took three quarters of its remaining pieces from one of its two neighbours, whose uplinks then sent at 95%
  and which finished 3 s after the rest. At 969 servers, with a later commit, it took half from each.
- **Paused servers.** They caught up without a tracker in 21.5 s (24 servers) and 23.5 s (48), and added at most 0.007 copies into a rack.
- **Idle agents.** The mean was 0.09% of a core over 12 s, but 13 of 969 exceeded the target of 0.2%. One in each site used 0.6 to 1.1%; these are probably the schedulers.
- **The next limit is a rack's egress.** In a site without the origin, each of n racks sends (n - 1) / n copies to the others, and more if the site is in transit:
  0.94 at six racks, when its uplinks sent at over 90% of their rate.

## Many racks

**Question.** Do 1,000 real agents in 250 racks agree with the simulator? On 32 cores `many-racks` took 1.89 floors against a simulated 1.17, but kept 28 cores busy.
Lower rates do not free the machine: at 4 Mbit it still used 25 to 28 cores and took 1.58, 1.36 and 1.33 floors. With one server per rack at 10 Mbit it used 25, and took 1.30, 1.23 and 1.22.
So a rack costs about 0.08 cores at any of these rates, in packets and wake-ups, and memory limits the release to 50 MB.

The smallest cluster that removes both limits gives each rack one core, and the origin eight.
Commit `627a150a` ran on it once at each rate, with an MTU of 8950. Two earlier runs were lost, since the operator's directory had already formed a fleet.

| Uplink, release | Median server | Last server | Simulated | Copies into a rack | Machines' CPU: median, 90th percentile |
|---|---|---|---|---|---|
| 20 Mbit, 160 MB | 1.19 floors | **1.38** | 1.17 | 1.06 | 0.44, 0.66 |
| 60 Mbit, 500 MB | Above 1.5 | **Not finished at 1.5** | 1.11 at 80 Mbit | | 0.73, 0.97 |

One core for a rack's four agents, its gateway and the tunnel was a wrong guess. In the first run, the five last racks were on machines that were 77 to 87% busy.
The second run also showed a fault of the swarm: all racks followed the slow ones at a third to a half of their rate for 20 s, while the origin was nearly idle.

**Second question.** Does the rest of the gap come from the saturated machines? The same cluster with two cores for each rack answers that.

It does not. At `be909ab4` the median server matched the simulator, but the last took 1.29 to 1.38 floors ([the figures](../docs/benchmarks.md#many-racks)).
About a tenth of the racks imported at 0.6 to 0.8 of their rate throughout, most of them on machines that were half idle, while they exported at 0.93. They reached 0.98 once the others had finished.
The two clusters used 150 core-hours.

**Third question.** Which queue or window slows the lagging racks, and which candidate removes it? On one busy machine, probes had round trips of 90 ms over link queues of 6 ms, which hides the effect.
A tenth of the racks lagged, so 64 racks with two cores each should show it.

**Fourth question.** Does the [correction](lagging-groups.md) that 64 racks confirmed also hold for 250, with and without churn? One machine cannot run that many.

It does, without a margin: at `0b6ea475` the last server took 1.196 floors in both runs, against 1.35 and 1.38. The 99th percentiles were 1.17 and 1.18, so the tail is still longer than that of the simulator with ideal windows.
The uplinks dropped 57,000 and 61,000 packets. These two clusters used 123 core-hours.

## Real pieces, delay and loss

**Question.** How long does the main job take on 480 separate machines with 1 MiB pieces, sites 40 ms apart and 0.1% loss, and what is the highest rate that they carry?
One machine cannot answer it: it holds 480 copies only of a release with a hundred such pieces, and its delay line shares the agents' cores.
A cluster of 43 machines, with two servers in each rack, first finds the rate.

Measured once each with a floor of 60 s. Gateways had three cores, and servers one:

| Commit | MTU | Uplinks | Floors: median, last | Busiest machine |
|---|---|---|---|---|
| `c0ddc4a6` | 8950 | 200 Mbit | 1.07, 1.10 | 0.83 |
| `575d27ee` | 8950 | 200 Mbit | 1.06, 1.18 | 0.86 |
| `575d27ee` | 8950 | 300 Mbit | 1.08, 1.09 | 0.92 |
| `575d27ee` | 8950 | 400 Mbit | 1.16, 1.40 | 0.82, as a mean that includes the tail |
| `575d27ee` | 1450 | 150 Mbit | 1.26, 1.34 | 0.72 |

So one core carries about 300 Mbit with large packets, of which the agent uses a fifth and the tunnel most of the rest. Large packets also make 0.1% loss six times rarer per byte, so the full fleet runs with both sizes.

**Second question.** With ordinary packets, 480 servers took 1.43 floors at `41f82529`. Their uplinks dropped 165,000 packets, and racks exported up to 1.02 copies while a fast origin sent 1.4.
Which of the two stands in the way? Ten servers in each rack should show both, so 139 machines compare the fix for the drops with a build that triples the origin's export quota.

Measured with 120 servers, an MTU of 1450, 150 Mbit and a floor of 60 s. Each value is one run.

| Build | Floors of the last server | Copies from the origin | Drops |
|---|---|---|---|
| `858dbbe7`, with the fixes for the drops | 1.26, 1.24 | 1.5, 1.4 | 1,900, 2,600 |
| The origin's quota is its whole egress window, 1.6 times as much | 1.47, 1.27 | 1.6, 1.5 | 1,700, 3,900 |
| Three times as much | 1.32, over 1.5 | 1.5, 1.7 | 5,400, 3,000 |
| A site accepts an origin's offer before that of a rack | 1.31 | 1.6 | 3,300 |
| That, with 1.6 times the quota | 1.30 | 1.7 | 2,100 |

The quota was a wrong guess: no variant made the origin send much more, so none was kept. Each site still took about two thirds of its pieces from the other two, and why is not traced.
In the two slowest runs, the hypervisor stole 26% and 39% of the CPU time of the last rack's gateway. One further run was lost, since it began before the previous one had ended.
[The final runs](where-the-time-goes.md#with-real-pieces-delay-and-loss) have 480 servers. The four clusters used about 475 core-hours.
