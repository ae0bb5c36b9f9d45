# A late server seldom asks the only relay of its site

**Found by.** A model, as an independent tester.

**How it showed.** Of 52 servers, 26 formed a site in which only one reached the rest of the fleet. Those that finished their download together switched within 13 s. Two slower ones in other racks than that relay took 121 s, or had not switched after 170 s.

**Cause.** In a fleet of over 32 nodes, a round asks few random peers of other racks. A relay collects answers only while it is asked, and a server that polls alone seldom asks it. Its rack peers [forward no request](server-behind-two-relays-never-switched.md).

**Fix.** A node remembers the peers that it has failed to reach, and the three whose responses had the newest answers of those. Every round asks these relays. A server that has no quorum after its 15 fast rounds also searches for one: each round asks eight more peers, each twice, since only the second response has what that peer has collected.
Only the choice of peers has changed. The same answers count as before, with the same age limits.

**Cost.** Up to 3 more calls in a round, and 19 more every 4 s once a server has waited for 15 s. Each recipient asks the origins, the witnesses and up to eight voters. The search covers two nodes a second, so it can take 4 minutes in a fleet of 480. The load on a large real fleet was not measured.

**Test.** `TestLateServersOfALargeFleetFindTheOnlyRelayOfTheirSite`. In over 1,200 confirmations of that test, the median was 19 s and the maximum 51 s.
