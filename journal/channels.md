# Channels, retention and pause on a server

## Problem

Publishing a second model replaced the first everywhere. Retention kept the active release and the one before it, so two failed hooks deleted the release
that the service still ran, and an urgent fix deleted the download that it could have reused. A pause stopped transfers but not switches.

## One reconciler for all channels

| Option | Why not, or why |
|---|---|
| An agent process per channel | Works without code, but shares neither caps nor pieces, and needs a port and a name each. |
| A reconciler per channel | Not built. Equal content in two channels would be opened twice, and collection needs every channel's needs at once. |
| **One plan over all channels, with replicas shared by digest** | Chosen. Only the history, the hook and the reload group exist per channel. |

Subscriptions are not part of the membership. A node that never adds a content gets no piece of it, and a reload group learns its members from their answers.

`--activation-hook` applies to every channel, and `--channel-hook` replaces it. Limiting the first to `default` would silently leave a new channel
without a hook, and so without rolling activation.

Measured in the lab on a busy shared machine, with 48 servers in 12 racks and a floor of 40 s, three runs each:

| Scenario | Target | Result |
|---|---|---|
| `channels/concurrent`: two equal releases, in floors of their sum | 1.15 | 1.103, 1.102, 1.098 |
| `channels/urgent`: a 1% release, in floors of the large one | 0.05 | 0.046, 0.059, 0.041 |
| `channels/subset`: copies into a rack without a subscriber | no piece | 0.005 to 0.006, against 1.0 with one |

The urgent release first took 0.10 floors, although the scheduler already served it first: at every hop it waited for transfers of the large release to end.
Making the large release yield part of each window halved that. Of the remaining 1.7 s, the three records take 0.15 s, the manifest 0.4 s and the pieces 1.1 s.

Larger racks miss the target on that machine. With four racks of 40, one or two sites first waited 9.5 s for the manifest, which yielded to stale offers of
a finished content. With that fixed, three runs took 0.057, 0.089 and 0.075 floors. With 480 servers one run took 0.23, but the machine's cores were
saturated and the three records alone took 2.4 s, so that run says little about the scheduler.

## Retention in three ranks

The agent gives the store three ranks instead of one list: kept, evictable and garbage. An upload or a paused release may not evict, since it may never be activated,
and the previous release is the quickest way back. With room for 3.5 releases, a 2% fix to a staged release cost a whole download at 3abcfed;
`TestFixTakesOverTheReleaseThatItSupersedes` now bounds it at 15%.

That test still failed now and then. A fix that had not fitted as an upload counted as having tried to open, so the collector deleted the superseded release 3 ms before
the next attempt. Collection now waits for an attempt under the current ranks, and a change of ranks cancels a collection in progress.

The releases that the service may be running stay open, so the scrub covers them without a second mechanism.

**Wrong guess:** restoring a lost `current` whenever the last release was intact. That briefly activated a superseded release on a server with an old disk.
It is now restored only if no newer release is on its way, or that one is paused or halted.

## Pause by release

The swarm's pause stopped every transfer, including that of a rollback. An exemption there would have to reach each site's scheduler. Instead a replica stops
asking for pieces, and the swarm has no pause. A rollback is exempt whether it came before or after the pause: two people who react to one incident should not undo each other.
