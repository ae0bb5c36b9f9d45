# A server with one reachable peer missed a rollback

**Found by.** A model, as an independent tester.

**How it showed.** One of 52 servers reached only one rack peer, which reached every node. It had the rollback's record and release, but still ran the withdrawn one after 140 s.

**Cause.** In a large fleet, a peer that collected answers for others asked the origins and one random node every 4 s. The answers expired before they formed a quorum of the voters.

**Fix.** That peer also asks the witnesses. While requests continue and it has no quorum itself, it asks up to 8 awaited voters in each round. A server whose answers all come from one peer asks that peer in every round, so that they are recent.
The record itself took over 100 s in 4 of 9 runs, since the periodic gossip asked one random rack peer every 4 s. Each round without an answer now adds a rack peer, up to 8.

**Cost.** Such a peer makes up to 13 more requests every 4 s, unless it has recent answers from those voters. A server that reaches no peer dials up to 7 more in its rack in each round.

**Tests.** `TestServerOfALargeFleetConfirmsASwitchThroughItsOnlyPeer`, `TestServersWithOneReachableRackPeerReceiveARecord`.
