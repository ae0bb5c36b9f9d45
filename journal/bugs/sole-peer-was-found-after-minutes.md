# A server with one reachable peer received a release after minutes

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** In a fleet of 37 nodes, three servers without hooks had lost every link but that to one other server. They received the record of a 100 kB release after 9 to 188 s, and opened the release after 38 s to over 240 s. The released version is slow too. With 11 nodes, it took 15 s.

**Cause.** A peer that has a tracker offers no record. The server's periodic exchange (`selectPeriodicTargets`) samples random peers, and prefers neither the last that has answered nor a known relay. The further wait for the manifest was not traced.

**Open.** No fix was attempted. [The search for a relay](late-server-seldom-asked-the-only-relay.md) covers only the confirmation of the switch. Repeating the exchange with the last peer that has answered would probably shorten the wait for every record but the first.

**Test.** The expected failure `TestServerWithOneReachablePeerReceivesEachRecordWithinAMinute` shows the wait for the record: in ten runs with 40 nodes, 77 to 90 of 99 records took over a minute.
