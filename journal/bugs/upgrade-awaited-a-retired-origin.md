# An upgrade of ephemeral servers awaited a retired origin

**Found by.** A model, as an independent tester.

**How it showed.** One of two origins had shut down cleanly, and every server was ephemeral. After the upgrade from the fifth version, the tracker refused every command, even `remove-node`.

**Cause.** A [fix for snapshots](snapshot-omitted-servers-that-had-returned.md) omitted departed nodes only after an answer from an ordinary server.

**Fix.** That fix was reverted. To keep it, each record of such a fleet would have needed the retired origin, so that its commands would have been `unknown` instead.

**Cost.** The bug of the snapshots is open again for the commands of upgraded trackers.

**Test.** `TestUpgradeAwaitsNoRetiredNode`.
