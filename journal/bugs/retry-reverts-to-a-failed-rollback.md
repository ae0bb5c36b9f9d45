# A retry reverted to a rollback that had failed

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `rollback v1` and then v3 failed on a server, which reverted to v2 each time. After `retry-hook`, v3 failed again, and the server loaded v1 and stayed drained. Another tester showed the same after `clear-halt`, at the first failure of v3.

**Cause.** The server did not store that it had kept a withdrawn release. Each selection of a fallback inferred that from the last failure, the previous fallback and the controller's blocks. A retry erases the first and the last.

**Fix.** A revert returns to the release that the service ran before the attempt, unless a usable later one replaces a withdrawn release. `skipped_position` stores the rollback despite which the server has kept its release, and then each later failure. Nothing up to it is a fallback or withdraws one, until a later release succeeds. It replaces `is_fallback_withdrawn` and both inferences.

**Rejected.** Always preferring the kept release: a server that has missed a later good release would return to the withdrawn one. Storing only the rollback's position: the server then tries a later release that has failed there too.

**Cost.** One optional field in the activation state. A server whose missed rollback is halted now returns to the withdrawn release that it was running; before, its service stayed down.

**Tests.** `TestRetryRevertsToNoRollbackThatHasFailed`, `TestHaltedRollbackLeavesTheRunningReleaseAsTheFallback`, `TestRandomCommandsLeaveAServerOnItsLastGoodRelease`, and with real processes `TestRetryAfterAFailedRollbackRevertsToTheRunningRelease`.
