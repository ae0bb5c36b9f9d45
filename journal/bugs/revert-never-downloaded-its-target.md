# A revert never downloaded the release of a missed rollback

**Found by.** A model, while it checked two other fixes of reverts on real processes. Their scripts passed only because no revert took place.

**How it showed.** A server joined on v2, and was down during `rollback v1` and `publish v3`. Its hook of v3 failed, and its revert waited for v1 indefinitely, although every other node held v1.

**Cause.** Nodes offer the pieces of a retained release to the swarm, but not its manifest.

**Fix.** A server whose revert lacks the manifest requests it directly, as the refill of an origin does. It checks it against the digest in the signed record.

**Cost and limits.** Up to eight requests a second from such a server, until a node has answered. If no node holds the rollback's release, the server still waits, and does not load the withdrawn one.

**Tests.** `TestRevertDownloadsTheReleaseOfAMissedRollback` failed before the fix.
