# A late server seldom asks the only relay of its site

**Found by.** A model, as an independent tester.

**How it showed.** Of 52 servers, 26 formed a site in which only one reached the rest of the fleet. Those that finished their download together switched within 13 s. Two slower ones in other racks than that relay took 121 s, or had not switched after 170 s.

**Cause.** In a fleet of over 32 nodes, a round asks few random peers of other racks. A relay collects answers only while it is asked, and a server that polls alone seldom asks it. Its rack peers [forward no request](server-behind-two-relays-never-switched.md).

**Open.** No fix was tried. A build that always asks the relay passes the test, but the server must first identify the relay, whose first response has no recent answers. Asking more random peers would make each of them call the origins and the witnesses, which needs a measurement on a large fleet.
The server keeps its previous release meanwhile, and switches when the link returns.

**Test.** The expected failure `TestLateServersOfALargeFleetFindTheOnlyRelayOfTheirSite`.
