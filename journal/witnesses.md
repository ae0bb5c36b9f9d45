# Witnesses

## Problem

A command needed a copy on half of all servers ever seen, and restarted trackers needed answers from more than half. The two sets intersect, so no tracker disk had to be trusted.
A model stopped 5 of 9 agents cleanly, and `publish` and `rollback` ended as `unknown`. Full Btrfs volumes on most servers [did the same](bugs/full-btrfs-stores-only-one-record.md).

## Options

| Option | Result |
|---|---|
| Omit departed servers from the count | On paper. It does nothing for killed ones. |
| Five witnesses, replaced only with a majority of the old set | On paper. It is safe, but three dead servers stop all commands. |
| Five witnesses, replaced by any command, whose majority lets any tracker resume | On paper. Replaced witnesses do not know that they were replaced, so they confirm their old record to an emptied tracker. |
| The same, but emptied trackers wait for every node | Built first. Three existing process tests failed, which replace a tracker while one server is dead. A large fleet always has one. |
| The same, but a majority that has kept running suffices too | Chosen |

## Rule

Each record names up to five witnesses. The tracker proposes them in the head, the command signs them, and Raft commits them. A command waits for their majority, or else up to 3 s for every reachable node.

Trackers now trust their disks unless they detect a loss, by the marker and the inode file that agents use. Intact disks of half of the members intersect every Raft majority. The witnesses, or most servers if those have died since the last command, are a second check against a restore that was not detected.

Without such disks, trackers resume in either of two cases:

1. Every node has answered.
2. Every origin has answered from an intact disk, and more than half of the servers from a *continuous* process: one that has caught up with a working group.

A command is confirmed only if an origin has stored it, or at least half of the servers have stored it or have exited. A server that has exited is not continuous again before it has the record. So the nodes of case 2 include a holder.
`TestResumptionFindsEveryConfirmedRecord` checks every combination for the 70 fleets of four origins, servers, departing and ephemeral nodes, and for two fleets of five. All 126 fleets of five passed too, but took 44 s with the race detector.

A server that runs from a snapshot of its block device has restarted, so it counts only in case 1. That closes [that gap](bugs/restored-server-counted-as-intact.md) without detecting the snapshot.

A departed node may hold the only copy. Its entry therefore has the position of its last record, and it is awaited while the trackers are below that. It may also have returned, confirmed a command and left again while all others were down.
So emptied trackers omit departed and ephemeral nodes only if a continuous *lasting* node answers: an origin or an ordinary server.
A record on only ephemeral servers is confirmed only if every lasting node has exited, so that none is continuous without it.

An origin on the host of a sole tracker is lost with that tracker's disk. While a lasting node on another host may be running without the record, one on another host must store it, or else half of the servers.

## What is traded

| Situation | Before | Now |
|---|---|---|
| Most servers are stopped or killed; or are silent, and an origin runs | `unknown` | Exit code 0, possibly with one copy outside the trackers |
| Most servers are silent, and no origin runs | `unknown` | The same. After a restart of the tracker, killed servers count as silent. |
| A sole tracker is replaced while an origin is cut off | Resumed with a majority of the servers | Waits for the origin, or `trackers recover`. That origin may have confirmed a command while the servers were silent. |
| Most tracker disks are lost, a node is missing, and either an origin is missing or emptied or most servers have restarted | Resumed with a majority of the servers | `trackers recover` |
| A tracker runs from an undetected snapshot, and every node with a later record is down | Waited | Resumes if the others are a majority of the servers or of its witnesses |
| Most servers return while the trackers and all holders of a confirmed command are down | Could not happen | They activate their own newest record until a holder returns |

## What no system can do

Each limit is a pair of executions in which the running processes have equal disks and receive equal messages, so that they must act alike.

**A snapshot of a tracker's block device.** Servers A and B stop at record 1. In the first execution, the tracker and server C stop too, and C is dead. In the second, the tracker's disk is copied then, C confirms record 2, both stop, and the copy is restored.
The tracker, A and B start. A restart with one dead server must resume, so the second execution resumes without record 2. To prevent that, either the command with most servers down or the restart must fail.
What can be detected is: a sole tracker stores every record first, so a later one from a node proves that its disk is old, and it then waits like an emptied one.

**Activation without trackers.** In the same pair, only A and B start. They must finish record 1 without the tracker and the origin, so they activate it in both.

**A sole tracker that is replaced while the origin is cut off.** The tracker, the origin and server A are cut off from B and C, and the tracker's disk is lost. In the first execution they had confirmed a command, as they must if B and C have lost power. In the second they had not.
An empty tracker with B and C sees the same in both, so it waits for the origin or for `trackers recover`. To let all servers outside the origin's site resume by themselves would help only fleets without a dead server, and make commands fail whenever the larger of two sites is dark.

**Holders that nobody knows.** Some nodes are cut off, new or returning nodes confirm a command without them, and are down when the trackers are replaced. The former cannot tell that from an execution without the latter.
An ephemeral server that holds the only copy is also forgotten once it leaves or expires.

In the first and the last case, the fleet reports two histories when a holder returns. One more limit is an assumption: a connection that is closed before any timeout counts as an exit, so a proxy that closes the connections of a majority of running servers defeats case 2 while no origin runs.

## Wrong guesses

- The exhaustive test had no ephemeral nodes. A model found that a pod confirmed a command while the origin was cut off, and that emptied trackers resumed with that origin. To await the pod instead would only delay the loss until it expires.
- Any origin was taken for a copy outside the trackers. A model cut off the host of a sole tracker and the origin: `rollback` exited with 0 there, and vanished with the host. To drop origins from both rules would fix that too, but then most servers could not lose power.
- A member that had not joined its new group yet counted as emptied. If the leader's site was cut off within a second of the first command, the other two waited for its nodes (`TestIsolatedSiteCannotPublish`). A process that was offered the first record has lost nothing.
- On paper, a majority of the witnesses also let agents activate without a tracker. A cut-off rack with three witnesses would then activate a withdrawn release, so agents still need most servers. They now always ask the witnesses too.

## A returning site

A site that holds its own witnesses resumes by itself when it returns, even after the others have recovered without it. Each side then has a working tracker, and only gossip, every two minutes on each node, revealed the two histories.
`TestReturningSiteReportsItsOwnHistory` timed out once for that reason. A restarted witness now gossips every 4 s for its first minute.
