# A redirected `current` was not restored during a pause

**Found by.** A model, as a tester, saw it once; a test then reproduced it.

**Symptom.** `current` was pointed at an earlier release while the agent was stopped. It stayed there while the next release was paused.

**Cause.** The agent took any other target for possibly newer than a history that was restored from a backup.

**Fix.** It restores `current` if the history or the record knows that release, and the record has not selected it since the last activation.

**Cost.** None.

**Tests.** `TestSymlinkToAnEarlierReleaseIsRestoredDuringAPause`, `TestOnlyAnEarlierReleaseIsAnOutdatedLink`.

**Successors of deleted tests.** `TestSymlinkThatIsNewerThanTheStateIsNotMovedBack`, `TestSymlinkToAnEarlierReleaseIsRestoredDuringAPause`
