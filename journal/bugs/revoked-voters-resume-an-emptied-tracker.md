# Removed voters remain a quorum (partly open)

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The only origin of an ephemeral fleet was replaced, revoked or stopped, and removed. A server that later started beside it behind a partition activated a withdrawn release. An emptied tracker that heard only that origin resumed without the later commands, and the next one started a second history. So did one that heard a removed origin and most removed servers. After the first fix, a second tester showed the wrong activation with a server that had kept running: it discarded what the origin had sent, once it had caught up.

**Cause.** `remove-node` takes the operator's word that the nodes are gone, so they keep a record in which they are the voters. The change from the membership to named voters introduced the server's case.

**Fix.** If the voters are only origins, a quorum also needs every other origin of the membership. The documented procedure starts the new origin first, so the old one knows it. It sends that origin, with its address, to a node that catches up or confirms a switch, whose own membership may be older.

**Cost.** In an ephemeral fleet, a new origin is awaited from its registration, instead of from the next command. [Other costs](joined-origins-were-awaited-needlessly.md) were regressions. A gossip response has a new field.

**Open.** The removed origin never knew its successor, its answer arrives only through a relay, or the removed nodes are a quorum of voters that include servers. For the first no fix exists: the process cannot tell its answers from those before the removal, with which it had to resume. For the last, the same rule would make an ordinary fleet await a new origin, and would not cover replaced servers.

**Rejected.** By reasoning only:

- To send the revoking record before the connection closes. It delays the revocation for a peer that may be hostile, and misses one that is stopped or cut off.
- To commit new voters before a revocation. It needs the consent of the nodes that are to be revoked.
- To refuse a command if the newest record lacks an entry of the operator's `revoked.crl`. It blocks fleets that share credentials, and other copies of the directory lack that entry.

**Tests.** `TestOriginsAloneAreNoQuorumWithoutAnOriginThatJoinedLater`, `TestRestartedServerAwaitsAnOriginThatOnlyTheVoterKnows`, `TestRunningServerAwaitsAnOriginThatOnlyTheVoterKnows`, `TestEmptiedTrackerAwaitsTheSuccessorOfARevokedOrigin`. `TestRevokedOriginIsNoQuorumForAnEmptiedTracker` is an expected failure.
