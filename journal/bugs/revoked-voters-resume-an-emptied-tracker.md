# Revoked voters let an emptied tracker resume (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** A quorum of the voters is revoked and removed, and keeps running. The trackers lose their disks, and only those nodes reach them. They resume without the later commands, and the next command starts a second history.

**Cause.** `remove-node` takes the operator's word that the nodes are gone, or will reconnect and learn its record. A revoked node is refused instead, so it keeps a record in which it is a voter.

**Limit of any fix.** An empty tracker that hears only nodes which were revoked while they were cut off cannot tell that from the time before the revocation, when it had to resume with them.

**Rejected.** By reasoning only; none was implemented.

- To send the revoking record before the connection closes. It delays the revocation for a peer that may be hostile, and misses one that is cut off.
- To commit new voters before a revocation. It needs the consent of the nodes that are to be revoked, and misses replacements that start later.
- To refuse a command if the newest record lacks an entry of the operator's `revoked.crl`. It blocks fleets that share credentials, and other copies of the directory lack that entry.

**Remedy.** Stop a revoked node, or block it at a firewall, before you replace a tracker's disk.

**Tests.** `TestRevokedOriginIsNoQuorumForAnEmptiedTracker`, an expected failure.
