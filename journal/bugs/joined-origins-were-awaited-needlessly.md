# Joined origins were awaited needlessly (partly open)

**Found by.** A model, as an independent tester of an earlier fix, with real processes.

**How it showed.** In an ephemeral fleet without a running tracker, a restarted server activated nothing. It awaited an origin that had been removed while it, or another origin, was stopped, or a healthy origin that had joined meanwhile. Trackers that restarted on their own disks awaited a stopped origin that had never been a voter.

**Cause.** Every origin that was no voter counted as a successor of the voters, although the membership can be older than the record. A gossip response named a joined origin without its address. The rule also applied to trackers that have every removal themselves.

**Fix.** A node notes the origins that a record from a peer drops from the voters or states as removed. Until its next membership it neither awaits nor names them, unless another origin names them, since they may have joined again. The response has the addresses, and the server dials them. Trackers with their own disks and mounts ignore the successors. After a new mount they await them, since the disks may be snapshots.

The tester then showed the same wait for a joined origin that a command had made a voter, which was a regression of the change to named voters. If the voters are only origins, every peer now sends their addresses too. A second tester moved an origin to another address meanwhile, so a server dials both the stored and the received one.

**Cost.** In an ephemeral fleet, each response to a node that catches up or confirms a switch lists the origins.

**Open.** A node still awaits a removed origin, until a tracker returns, if no record that it has seen shows the removal: the origin was no voter of its earlier record, or the node has restarted again with the later record and the earlier membership. A fix needs the position of the record to be stored with the membership.

**Rejected.** By reasoning only: to await only the origins that every answering voter names. A voter that was stopped before its successor joined would then be a quorum again.

**Tests.** `TestRestartedServerAwaitsNoRemovedOrigin`, `TestOriginNamesNoRemovedOriginAsJoined`, `TestRestartedServerDialsAnOriginThatOnlyTheVoterKnows`, `TestRestartedServerDialsAVoterThatHasJoined`, `TestRestartedServerDialsTheNewAddressOfAnOrigin`, `TestOriginsAloneAreNoQuorumWithoutAnOriginThatJoinedLater`. `TestRestartedServerAwaitsNoRemovedOriginThatWasNoVoterOfItsRecord` is an expected failure.
