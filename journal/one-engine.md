# One transfer engine

Figures are measured unless marked, on one machine of 32 cores that other work kept at a load of 30 to 300. A ratio is the time over the hardware's limit.

## Problem

The swarm, the upload and `pull` each had their own transfer code, and only the swarm's had been tuned.

| Case | Before | Cause | After |
|---|---|---|---|
| `publish` beside the second of two origins, site link of a quarter of an uplink | 4.53 | It took the first origin by site name | 1.09, 1.10 |
| 16 pulls in two racks, 100 Mbit | 17 | No sharing, and one holder rack sent every copy | 1.21 with 50 MB; 1.13 to 1.20 with 100 MB, and once 1.79 while the windows yielded to the busy host |
| One pull of 384 MiB at 100 ms | 43 s; an agent 6 s | 16 requests in flight | 6.4 s; an agent 6.9 s |
| `publish` at 80 ms and 0.1% loss, 200 Mbit | 7.11 | Four connections | 1.26 with CUBIC |
| The same at 1 Gbit | 18.2 | Eight connections | 1.30 to 1.32 with BBR; 2.2 with CUBIC |
| The origin's site admits no inbound connection | Never ends | Importers dial their sources | 1.35 beside 1.36 without the firewall, both at a load of 178 |

The scenarios are `clients/*` and `network/dial-out-*`.

## Selecting an origin

The round trip alone fails in the first case, whose paths differ only in rate. A fixed probe of 1 MiB cannot tell 250 Mbit from 10 Gbit within the noise of a busy host.
So the probe is bounded by time (250 ms) and by a sixteenth of the source, and ends when the first origin in the trackers' order has taken all of it. Origins within 30% keep that order, since the origin of the last upload has the delta base soonest.
The cost, with several origins only: the connection waits for the listing, and then for up to 250 ms. The probe measures one TCP connection, so it favors a near origin over a distant one with a wider path.

## Pulls

| Option | Why it lost or won |
|---|---|
| The trackers list pulls as members | Each pull changes the membership of every node. A downloader's certificate could split groups, become a scheduler, or claim pieces so that a rack does not import them. |
| A pull joins the site's scheduler as a second class of member | Every rule that counts a rack's pieces needs an exception, a site without agents has no scheduler, and a firewall may admit a pull only to an origin. |
| No scheduler: the pulls of a rack split the pieces by a hash | It is a third download path again, with its own windows and failure handling. |
| **The pulls form a fleet of their own** | The node and the scheduler run unchanged. Holders are listed as origins, so each piece leaves them about once, and an adapter turns their `Have` into reports. Nodes gained no code and downloaders no right. |

Only the last was built. Its costs: pulls share no window with a rollout, so caps apply to each separately, as before; a pull with `--rack` listens on a port; holders in other sites count as origins, which send a rack whatever it has room for, so two racks brought 1.05 to 1.9 copies over a site link; and one downloader can slow another's pull.

Wrong at first:

- A guest dropped every message to a peer that its fleet did not list. The last pull to start subscribed before its neighbors had heard of it, and got no answer. It then imported a second copy: 1.2 to 1.9 copies in five of eight runs. After the fix six of six had at most 1.03 copies.
- The fleet of a pull has one site, and the links from one site share their base delay. A holder at 100 ms then seemed to have a queue of 100 ms for the first 6 s: 1.7 to 1.9, beside 1.4 for agents that start at the same time. With a base delay for each rack, 1.32.
- Pulls that cannot reach each other took 17.6 for 8 copies a rack, since one holder rack sent them all. With the site's origin as a source from the start, 9.0.
- An election takes 450 ms or more, a tenth of the 50 MB case. A guest that is alone in the list leads at once, and the tracker orders the joins, so the others find a scheduler.

## Nodes that only dial out

The first idea was to let an exporter open piece connections, which needs a new message and a second setup path in each protocol. Reversing the connection below the protocols covers control, pieces and HTTP calls in one place, and TLS is mutual already.

| The request travels | Why it lost or won |
|---|---|
| Through the schedulers | Three hops, and it works only once the schedulers have met. |
| On a second stream that unreachable nodes keep to a tracker | A node needs about 10 s to learn that it is unreachable, and a stream for every node doubles a tracker's connections. |
| **On the node's tracker stream** | No detection and no connection. It needs a tracker for each new connection. |

Beside a run without a firewall, one that drops costs about 0.9 s, and one that rejects 1.4 s, in one pair of runs each. Every pair of nodes learns separately that it needs a request.

A refused dial must still fail at once, since a reset is how a standby notices that its scheduler has exited. So behind a rejecting firewall the first dial of each pair fails, and teaches the next.

## The upload on a piece link

- The origin hashes a piece on the goroutine that read it, so a fast link needs four to eight connections from the start. With that minimum at the sender only, the receiver tested counts below it, saw no gain, and stayed at 50 Mbit of 1,000.
- An increase of the count was reverted unless the rate rose. After a slow start, CUBIC's windows fall for seconds, so the rate fell from 178 to 122 Mbit although the count had grown from 3 to 12, and to 43 after the revert. An upload now reverts only once its windows are under eight segments: with the shared minimum, 1.41 became 1.26 at 200 Mbit.
- At 1 Gbit the rate stayed at 450 to 700 Mbit on 60 to 170 connections, with a standing queue. The lab forwards lossy links packet by packet in user space and took 1.4 cores, so the lab is the probable limit. A delay line in Python was busy throughout, and gave 4.1. That the path itself would be filled is not confirmed.
- BBR needs only eight connections there, and sends larger batches of packets. The count then still grew, since BBR's window is twice its share: 1.45, and 2.8 behind the Python delay line. With at most 16 connections: 1.30 to 1.32, and 1.34 to 1.62. About 2 s of that are round trips and the slow start. It is used from 10 ms only, since it loses more on short queues. Its effect on competing traffic was not measured.
- One run took 3.3. Extra connections that overtake the first of their link were refused, and not dialed again until the count changed. The acceptor now lets them wait. That this was the cause is inferred from the rate, which was that of two connections.
- Pieces of 64 KiB on loopback fell from 3.6 GB/s to 0.78. A channel served as the link's lock, and woke a goroutine for every block; a mutex gave 1.5 beside 2.4 for the old code. Batched confirmations added 7%. Without pacing there was no gain.
  At a load of 18, with all connections joining, `BenchmarkUpload` alternated between the old and the new code: 1.9, 3.0 and 4.1 GB/s against 2.9, 2.5 and 3.0 at 64 KiB, and 6.3, 5.2 and 6.9 against 6.6, 6.0 and 7.7 at 1 MiB.

## Requested sets

A holding carries the pieces that a node skips, and a priority. Simulated, with eight shards, two sites of three racks and 12 servers in each: a rack receives at most 1.05 times its union, in 1.07 to 1.12 times the transfer of the largest union.

- With a different subset in each rack, other sites offered the lowest pieces first, which only one rack wanted. The others starved and imported directly: 1.96 where the site link allows 1.5, and 1.17 times the union. A rack with a subset now advertises only one window of its missing pieces: 1.62 and 1.02. Two or four windows gained nothing.
- A site relays only the pieces that its racks request. Behind a transit site without them, a site waits 3 s and then imports from further away.
- The slow-source rules compare piece counts, and were not tuned for unequal requests.

## Replaced tests

| Test | Change |
|---|---|
| `TestDownloaderCannotSendSchedulingMessagesAsAMember`, `TestDownloaderGetsPiecesAndViewerDoesNot` | A downloader that gives a node's name is refused, where it was renamed. |
| `TestSourcesWidenWithEachStall` | With `--rack`, the site's origin is a source from the start. |
| `TestSourceThatTheTrackersHaveLostStaysUntilAStallAndKeepsItsCap` | It reads the cap from the scheduler's limits. |
| The upload's `receiver_test.go`, `encoding_test.go`, `TestWrongBytesAreRefused`, `TestBusyHostIsNoSlowLink` | The same cases on a link. Those of earlier origins, and of pieces inside TLS, went with that code. |
| `TestPieceThatIsCutShortIsNoRefusal` | It cuts a draft short, since no piece travels on that connection. |
| `TestFailedDialOfADataConnectionKeepsItsError` | Deleted with the function. |
