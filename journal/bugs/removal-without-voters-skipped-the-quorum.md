# `remove-node` skipped the quorum without voters

**Found by.** A model, as an independent tester, by reading the code.

**How it showed.** The removal of the last origin of an ephemeral fleet exited with 0 before any lasting node had stored it, and so did any removal through trackers of the earlier version.

**Cause.** A record without voters was taken for the removal of the last node.

**Fix.** Only a removal that leaves no node skips the quorum.

**Cost and limits.** The removal of such an origin is `unknown` until a new one runs.

**Tests.** `TestRemovalOfTheLastVoterIsNotConfirmedByEphemeralServers`.
