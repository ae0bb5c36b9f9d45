# A server with one reachable peer received a release after minutes

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** In a fleet of 37 nodes, three servers without hooks had lost every link but that to one other server. They received the record of a 100 kB release after 9 to 188 s, and opened the release after 38 s to over 240 s. The released version is slow too. With 11 nodes, it took 15 s.

**Cause.** A peer that has a tracker offers no record. The server's periodic exchange sampled random peers, and so did its search for a relay of the confirmation.

**Fix.** After a round in which no other peer has answered, the server repeats the last one that has. If that is silent too, it tries every peer in turn, with 4 more in each round, up to 32. The confirmation asks the same peer.

**Result.** Measured in the same fleet on loaded cores, for two releases in a row. Before, one of the three servers switched after 130 s, and the others had no record after 150 s. With only the change to the gossip, the three servers had the first record within 5 s, but switched after 38 s, 58 s and over 150 s. With both, they switched after 15 to 23 s, and for the second release after 5 to 7 s.

**Cost.** A server that reaches no peer dials 34 in each round of 4 s instead of 9. The first search takes up to 80 s among 480 nodes (calculated); it starts when the links fail, not at the next command.

**Tests.** `TestServerWithOneReachablePeerReceivesEachRecordWithinAMinute`, `TestServerWithOneReachablePeerAsksItForAConfirmationInTheFirstRound`.
