# One rollout controller

[evidence.md](evidence.md) has since replaced its rules for crashes, silences and lost disks.

## Problem

About 58% of the 340 bugs in `journal/bugs` concerned the control plane, by a model's classification of their titles. Rollout state had no owner: rack peers and trackers merged attempt logs outside consensus,
and four components each decided whether a server had crashed. A rollout went on unless a failure was inferred from silence, so every rule erred in one direction, and each repair added an exemption.
[Rolling activation](rolling-activation.md) had rejected grants by a tracker, because they stop without one and two trackers would grant twice. The brief permits the pause, and the trackers have had Raft since.

## Decision

`rollout.Advance` is a pure function of the replicated state, the record and the reports. The leader commits its difference as one Raft entry, which batches every decision of a pass.
The record says what may run, and the controller only when. An assignment names positions of the signed record, and the agent derives its release from both with the same function as the controller.

| Question | Options | Choice |
|---|---|---|
| Where a plan's release lives | Staged, with steps as canaries: nobody is left to sign the promotion, so the record would be wrong after every success. | Active, with the plan beside it. The record needs a correction only after a rollback, which the next command signs. |
| How a plan rolls back | A flag that lets agents go to a lower position: every order check would need an exception, and a stale assignment could undo it. | The fallback gets the release's position with the next nonce. It is an ordinary rollback, above the release and below every later record. |
| How the state outlasts a cluster, whose log is in memory | Sync each entry before its acknowledgement: terms cannot rank two disks after restores. Store it on witnesses: a release that kills those would block its own rollback. | Each member saves the applied state before it sends assignments, and contributes it to the next cluster. That may lack the last grants, so every unreachable server that it does not list as absent counts as granted. Agents keep their own failures, faults and confirmations. |
| Whether a reported failure keeps its slot | Keep it: with slow start, one broken server would stop its rack, against the documented `--max-hook-failures 2`. | It moves from the slot to the failure count. A plan halts at the first, so there the two are equal. A silent server keeps its slot. |
| A server that only a follower reaches | Treat it as silent: one firewall rule would fail a good release. | The leader asks the other members twice a second for the reports that it lacks. |
| Silence in other racks | Always count it: a site's outage would stop every site. Never: a release that kills hosts would reach each late rack. | Count it while silent servers outnumber healthy ones. |

Silence counts only from the leader's election, since it may itself have been cut off. Healthy time ends at the last report, so a bake cannot finish on silence. Every member measures it, so a new leader continues a bake.

## What the simulation found

`test/control` drives `consensus.Replica`, the controller and the agent's state machine from one seeded queue. Its invariants read what the simulated services did. The first version of the controller failed them in these ways:

| Fault | Wrong guess |
|---|---|
| After the loss of every tracker's disk, one unhealthy server rolled back a plan that had long succeeded. | That the order of restoring the success and testing for failure did not matter. |
| After that loss, a halt by crashed hosts ended. | That a confirmed server could forget its fault, since the controller had it. |
| After that loss, a server in its hook held no slot; a failed server that had exited cleanly counted as absent; so did every server if none had reported yet. | That reports without a grant were harmless, a departure was evidence, and no hooks were known meant no hooks. |
| A server with an unfinished grant took the next release beyond the rack's limit. | That its slot could not have been given away during its absence. |
| A canary that reverted to a running plan's release was confirmed, which stood for the plan's success. | That passing a release confirms it. |
| A canary crashed, returned with an empty disk, and passed its bake. | That the agent always remembers a crash. |

13 of the first 300 random histories failed. One invariant was itself wrong: it forbade a release that crashes each host once to pass after `retry-hook`, which is the operator's command for that.
A model that rewrote the agent's tests found one more: a restored server repeated a rollback that its service had passed. Its disk equals that of a server that has missed the rollback, so the controller now keeps each server's last successful activation.
A model that tested the upgrade found that earlier trackers acknowledge the controller's entries and drop them, so it starts only once every member that answers has it.
Two models that audited the deleted tests and recorded histories found what the simulation had missed. A rack that returned after the success skipped slow start; `clear-halt` excused every release;
a server that rejoined after a recovery finished a running plan; a hook that crashed its host ran at every boot; a failed server lost its priority to a request a few milliseconds earlier;
and ending the observation with the success made a release good that then killed every host. Each now has a test in `test/control`.
The recorded histories, with real processes, added two that the simulated node stream could not show. With two histories, a server took a confirmation from the other side's tracker, which finished a halted plan: assignments now name their group.
And a frozen server's silence counted towards its bake, as did failed checks below the threshold.
One finding stands: an ephemeral server that exits cleanly during its hook is no failure, since a routine scale-in would otherwise roll back a good release.

## Costs

- Servers with hooks, and all servers of a plan, do not activate without a majority of the trackers.
- A power loss within a minute of an activation, or at any time in a plan, counts against the release until `clear-halt` or `retry-hook`.
- A partition of over a minute that cuts off a server of a running plan fails the plan.
- Each grant takes a commit and a sync on each tracker.
- One pass over 10,000 servers that all request a grant takes 16 ms (measured once, `BenchmarkNewEntry`, on a shared machine). Their rollout needs five entries with grants.

## What no system can fix

**A fault after the observation.** Take two releases that behave alike for a time T, after which one crashes its host. Any rule that finishes the rollout of the good one within T finishes that of the other too.
So the bound on a bad release can only be relative to an observation time, which `--bake` sets.

**A failure of which no copy remains.** If the failed server and every tracker lose their disks, the fleet equals one in which that server never had a grant. The next grant is again limited to one server of each rack. The empty disk itself is evidence, however, and [now suspends the rollout](bugs/lost-disks-ended-a-halt.md).
