# Witnesses and voters

[One durable log](durable-log.md) has replaced this design. Commit `575d27ee` is the last whose `journal/bugs` has the 18 entries on its voters and exits.

## Problem

Trackers need no backup, so the nodes keep each confirmed command. Every set of nodes that can confirm a command must therefore intersect every set from which a restarted tracker or server takes the newest record.
Two cases must also work: a command while most servers are down and an origin runs; and the end of its rollout after that origin is lost, the tracker has restarted and the servers have started.

## Designs

| Design | Result |
|---|---|
| Half of all servers ever seen confirm, and more than half resume | The first. It is safe, but a model stopped 5 of 9 agents cleanly, and `publish` and `rollback` ended as `unknown`. Full Btrfs volumes [did the same](bugs/full-btrfs-stores-only-one-record.md). |
| Five witnesses, replaced only with a majority of the old set | On paper. It is safe, but three dead servers stop all commands. |
| Five witnesses that any command replaces; trackers trust their disks; exited servers do not count | The second. Confirmation became easier, and resumption no stricter. Commands were lost with a snapshot, a new origin or a container, an ephemeral server and a closed connection. |
| Voters in the membership table, by the position at which they joined | On paper. Nodes store that table later than the record, and trackers change it without consensus. |
| Only reachable nodes are voters | On paper. After a command during maintenance, the loss of the one server that had run would stop commands although the origin runs. |
| Voters in the record, with witnesses among them | Chosen |

## Rule

A record names up to 32 origins and 32 ordinary servers as voters, and up to five of them as witnesses. The tracker proposes them, and an operator's command signs them.

| A record is confirmed by | A process resumes from |
|---|---|
| An origin, or half of the servers | Every origin, and more than half of the servers |
| An origin, or a witness | Every origin and every witness |
| A server, unless all have exited | Every server, if one is *continuous* |
| A witness, unless all have exited | Every witness, if one is continuous |

A confirmation needs all four conditions on the left. A resumption needs one on the right, which intersects the condition beside it; or else an answer from every voter and, if one has lost its disk, from every other ordinary node.
A process is continuous once a group that accepts commands has confirmed it. One that has exited is not continuous again before it has the record. An exit is an announced departure, or a closed connection and a refused dial.
A process that leaves an accepted connection unread for 3 s counts too, since it detects such a suspension itself, and stops being continuous.
A firewall or a proxy can feign both, so emptied trackers use only the first two rows.

Answers count only from intact disks, and only a working group ends the loss of a disk. For emptied trackers, servers count only if they are continuous, which covers a server's undetected snapshot.

New voters take over as in a joint consensus. Nothing is confirmed, and the voters do not change again, until a quorum of the previous ones has stored the change. So whatever record a process holds, its voters show any confirmed descendant.
The command then drops the previous voters in a second record.
A tracker proposes no change that the reachable voters could not confirm, since that would freeze a set that may never return. `remove-node` and `trackers recover` drop voters on the operator's word.

`TestResumptionFindsEveryConfirmedRecord` checks all 252 fleets of five origins, servers, witnesses, ephemeral servers and servers that have joined. Each node has stored the record, has exited or runs without it, and later is absent, emptied, restarted or continuous.
It covers emptied trackers, for which every exit may be false, trackers on a snapshot and restarted servers. It takes seconds, since it enumerates both sides separately and compares bit sets.

## What is traded

| Situation | Second design | Now |
|---|---|---|
| Most servers are stopped or killed, and no origin runs | Exit code 0 | `unknown` |
| An origin runs, and every server is cut off or without power | Exit code 0 | `unknown` |
| Only nodes that have joined since the last operator's command run | Exit code 0 | `unknown`, until a voter returns or is removed |
| Most trackers restart while an origin and a server are both down, and one of them is a witness | Resumed | They wait |
| Most trackers restart after most servers have shut down cleanly, without a command since | Resumed | They wait |
| A server restarts without a tracker and an origin, and another server is down or emptied, or none has kept running | Activated | It downloads, and waits |
| Most trackers and every server reboot while an origin is down | Resumed | Rollouts continue, and commands wait |
| Every origin and every witness is stopped, and half of the servers run | Exit code 0 | `unknown` |

## What no system can do

Each limit is a pair of executions in which the running processes have equal disks and receive equal messages, so that they must act alike.

**Servers beside a snapshot of a tracker.** Every server is stopped at record 1. In the first execution the origin is lost, and the tracker's host and the servers boot: the servers must finish their rollout.
In the second, the tracker's disk is copied, the origin confirms record 2 alone and is lost, and the copy boots.
So the servers follow record 1 in both (`TestServersBesideASnapshotOfATrackerAwaitARecordThatAnOriginAloneHasConfirmed`). The tracker [accepts no command](bugs/snapshot-lost-a-command-of-an-origin-alone.md) in either, so record 2 takes effect when the origin returns.
The promises in conflict are P6 after a reboot, and that a command succeeds while the servers are down and an origin runs. In a fleet of one server, "most servers" are all of them; in one of 480, the 32 voters may be among those that are down.
A snapshot of a virtual machine's memory is the same pair, with a tracker that was only paused in the first execution. It must accept commands there, so it does in the second.

**A restarted server behind a rejecting firewall.** In the first execution the trackers and the origin are killed, and one server restarts: it must finish the rollout with the others.
In the second, a firewall resets every connection between the servers and the rest. The tracker sees what it sees if all servers are killed, and the origin confirms a rollback. The servers see the first execution.
So the restarted one activates the withdrawn release, as the running ones do (`TestRestartedServerFindsARecordBehindARejectingFirewall`).
The promises in conflict are a command while the servers are down and an origin runs, and P6 without trackers. Without the latter, 17 of 18 servers in `faults/origin-lost` activated nothing, although one had the whole release.
No probe and no lease separates the executions: a reset says the same in both, and a lease that expires stops the servers in the first.

A tracker that boots from a snapshot among those servers, while the origin is down, accepts commands too. It has the inputs of one that has rebooted after the origin's loss, and must accept a rollback.
Here a safe rule exists, that of emptied trackers. It was not chosen: each reboot or pod restart during an origin's outage would refuse every rollback, to cover a snapshot, a firewall and that outage together.

**Servers without the hosts of the trackers and an origin.** Those hosts and one server lose power in the first execution, and the others must finish by P6.
In the second they are only cut off, and the operator runs `rollback` there. That side sees what it sees if the other servers have lost power, so the command must succeed, and no server may then switch to the withdrawn release.
The other servers receive nothing from that side in either, so they wait in both (`TestServersFinishAfterAPowerLossOfTheTrackerAndTheOrigin`). P5 allows that pause.

**Two working groups.** An origin with one server, and half of the servers without it, must each be able to confirm. So the nodes cannot arbitrate between two groups, and only resumption keeps a second from forming.
A replaced sole tracker that is left running still believes that it leads. A node that returns to it says that another process has answered meanwhile, and it then resumes as after a restart.
Nodes keep that in memory only, so it can confirm commands again if an origin and a server restart while its name moves back.

**The record of an `unknown` command.** One server stores it and goes down, and the tracker loses its disk. The others cannot tell that from a dead server without the record, which a large fleet always has. So they resume, and the fleet reports [two histories](bugs/lost-unknown-command-forks-the-fleet.md) when the server returns.

**Emptied trackers without an origin and one server.** In the first execution those two have confirmed a command while the other servers were cut off, as they must be able to. In the second they have only died.
The trackers and the other servers are alike in both, so they wait for the two, or for the operator's word (`TestEmptiedTrackerResumesWithoutAnOriginAndOneServer`). Behind a rejecting firewall the origin alone has confirmed it, so they await a lone origin too.
The promises in conflict are that trackers refill by themselves, and that a command with exit code 0 survives the loss of their disks.

## Wrong guesses

- The first exhaustive test had no ephemeral nodes, no joins and no snapshot of a tracker, and each hid a loss.
- Any origin was taken for a copy outside the trackers. A model cut off the host of a sole tracker and the origin: `rollback` exited with 0 there, and vanished with the host.
- A member that had not joined its new group yet counted as restarted. If the leader's site was cut off within a second of the first command, the other two waited for its origin (`TestIsolatedSiteCannotPublish`). A process that was offered the first record has lost nothing.
- A suspended server counted as cut off, so a fleet whose only server was under SIGSTOP confirmed nothing, although its origin ran.
- A member that has kept running was taken for proof that no other group exists. The seeded simulation [found otherwise](bugs/lost-member-change-formed-two-groups.md).

## A returning site

A site that holds its own witnesses resumes by itself when it returns, even after the others have recovered without it. Each side then has a working tracker, and only gossip, every two minutes on each node, revealed the two histories.
`TestReturningSiteReportsItsOwnHistory` timed out once for that reason. A restarted witness now gossips every 4 s for its first minute.
