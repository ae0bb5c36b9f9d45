# A restored server does not revert after an interrupted rollback hook

**Found by.** A model, on real processes.

**How it showed.** `rollback v1` failed on a server, its disk was backed up, and `retry-hook` loaded v1. After the restore it loaded v1 again, and v4 interrupted that hook and failed. The server stayed down on v4.

**Cause.** Not traced to the end. Its stored state had no fallback, and the withdrawn v2 as the last good release, which a restored disk may not revert to. Probably the controller blocks v1 for the failure on the restored disk, so `selectFallback` skips it.
The unit test reverts to v1 without that block, and to nothing with it.

**Open; no fix was attempted.**

**Test.** Expected failure: `TestRestoredServerRevertsAfterAnInterruptedRollbackHook`.
