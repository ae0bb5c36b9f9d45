# A restored server does not revert after an interrupted rollback hook

**Found by.** A model, on real processes.

**How it showed.** `rollback v1` failed on a server, its disk was backed up, and `retry-hook` loaded v1. After the restore it loaded v1 again, and v4 interrupted that hook and failed. The server stayed down on v4.

**Cause.** The restored disk reported the old failure of v1 again, and a trace on real processes showed that the controller blocked v1 once v4 was granted. `selectFallback` skipped it, and v2 was withdrawn.

**Fix.** A block does not exclude the release that the controller last saw succeed on the server, if the disk is older than that success. An intact disk would have it as its last good release, which no block excludes either. That covers a block snapshot too. An empty disk still reverts to no blocked release.

**Cost.** Such a server can revert to a release on which it has become unhealthy or crashed after the hook, as one with an intact disk does.

**Tests.** `TestRestoredServerRevertsAfterAnInterruptedRollbackHook`, `TestEmptiedServerRevertsToNoBlockedRelease`. The snapshot case of `TestHaltedRollbackLeavesTheRunningReleaseAsTheFallback` expected no revert. It now expects one to the rollback's release, and still none to the withdrawn one.
