# A scheduler without a tracker ignored the nodes that had joined since

**Found by.** A model, as an independent tester.

**How it showed.** Under a cap, one scheduler was cut from the tracker. The first servers of a new site had 0 bytes after 100 s. In another run, a new origin sent 168 Mbit/s over a link capped at 20.

**Cause.** Gossip carried members only to a node that knew none. The scheduler ignored the session of an unknown site, without which that site grants no permit. It also charged the permits for an unknown source to no link.

**Fix.** A node without a tracker sends the digest of its member list with each gossip request. A peer that has a tracker answers with its own list if that differs, and the node gives the union to its swarm. Its catch-up still counts only its own list, so one peer cannot change a quorum.
A permit for an unknown source is charged to every site link, and to the share of remote egress. The new site now finishes in 8 s, and the link carries 19.7 Mbit/s.

**Cost.** After each change of the membership, every node without a tracker receives the whole list once. A peer of an earlier version sends none.

**If no known peer has a tracker.** The new site's scheduler dials this one, and states its address. So a node without a tracker also gossips with one connected peer that its list lacks.
Permits without a session were rejected, since each scheduler of a partitioned site would then grant the whole cap.

**What remains.** The new site waits while neither side reaches a tracker, since only a peer with one supplies its list.

**Tests.** `TestSwarmWithoutATrackerLearnsNewMembersFromAConnectedPeer`, `TestPermitsForAnUnknownSourceAreCapped`, and `TestSiteThatItsOnlySourceDoesNotKnowDownloadsUnderACap` on real processes.
