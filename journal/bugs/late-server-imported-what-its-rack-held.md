# A late server imported pieces that its rack peer held

**Found by.** `TestRandomLifeCycle`, once, on an overloaded machine: a server received 12.0 MB for a release of 8.4 MB.

**How it showed.** With 12 seeds on two cores and a trace of every fetch, 186 of 33,000 pieces arrived twice. For 157 of them, a server had got a lease for a piece that it was fetching from its rack peer. No piece was requested after it had been verified. In the simulator, up to 1.56 copies entered a rack whose second server started late.

**Cause.** The scheduler treats the fleet's only complete copy specially: its pieces do not count for its rack, since its port may be the bottleneck. It recognized such a copy by the pieces that no other rack had. But that same rule hides the origin's pieces. So in the origin's site, the first complete server of a rack that was four pieces ahead passed for the only copy, and its rack peers imported what they lacked.

**Fix.** A rack has the only copy only while no other rack of its site has the origin or a complete server.

**Cost and limits.** None measured. The same run now repeats 31 pieces, at most 11 in one download. Each belongs to a lease that the scheduler cancelled as late while its bytes were in a socket buffer.

**Wrong guess.** Requests inside a rack that were repeated around a starved peer. The trace had none.

**Beside a slow peer, two promises conflict.** In `TestServerThatJoinsASlowRackPeerImportsOneCopy`, 0.37 copies have entered the rack, and only a server with 5% of the uplink's rate holds them. To stay within 1.15 copies, the joining server would have to take 0.22 from it, which needs 4.4 floors.
The scheduler imports those pieces again, since a slow peer must not stall a healthy one, and the rack receives 1.35 copies (simulated). That test stays an expected failure.

**Test.** `TestLateServerImportsNothingThatItsRackPeerHolds` failed before the fix.
