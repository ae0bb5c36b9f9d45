# A server behind two relays never switched

**Found by.** A model, as an independent tester.

**How it showed.** Sites formed a chain, and a server without hooks reached the voters only through two other servers. It verified v2, and still ran v1 120 s after those had switched.

**Cause.** The answers that confirm a switch must [follow the verification](cut-off-agent-activated-a-withdrawn-release.md). The first relay collected answers for the server, but did not ask the second to collect any, so all were older.

**Fix.** In a fleet of up to 32 nodes, a relay that has no quorum from the last 5 s forwards the request to its peers, from its second round on. The request has the new field `forward_limit`, which allows four relays in sequence and ends the collection after the server's last request. Earlier versions ignore it.

**Cost.** While such a server waits, each node within four links of it may ask every peer every 4 s.

**Larger fleets.** Forwarding to every peer would let one server make the whole fleet call the origins. A relay there forwards only to [its own known relays](late-server-seldom-asked-the-only-relay.md). It searches for one if a server that has waited for 15 s asks it in three rounds in sequence, and it has no quorum itself. The peers that it probes start no search.

**Still open.** A server behind five relays keeps its release until it reaches a tracker, or a nearer peer. In a fleet of over 32 nodes, the same can happen behind three, or behind two if the server reaches many peers and so seldom asks the first.
Accepting older answers again would let it activate a withdrawn release, which is worse.

**Tests.** `TestServerConfirmsASwitchThroughSeveralRelays`, `TestServerOfALargeFleetConfirmsASwitchThroughTwoRelays`, and the expected failure `TestServerConfirmsASwitchThroughFiveRelays`.
