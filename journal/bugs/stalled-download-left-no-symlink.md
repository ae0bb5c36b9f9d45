# A deleted `current` stayed missing while a download stalled

**Found by.** A model, as a tester, with real processes.

**Symptom.** The symlink was deleted while the agent was stopped, and the next release did not fit. The intact one was never linked again.

**Cause.** The agent left the symlink to the pending activation.

**Fix.** It restores the symlink unless that activation can begin, or a rollback has withdrawn the release. Its history must be known to be complete: the first fix trusted a restored one, and a tester saw the service go back.

**Cost.** One more hook before the next release.

**Tests.** `TestSelectAction`, `TestHistoryIsIncompleteIfNoSymlinkShowsWhetherASwitchTookPlace`.

**Successors of deleted tests.** `TestLostSymlinkIsRestoredAndItsHookNeedsAGrant`, `TestSymlinkShowsWhetherAnInterruptedSwitchTookPlace`
