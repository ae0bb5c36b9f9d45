# A removed channel reloaded serving servers after concurrent hooks

**Found by.** A model, as an independent tester.

**How it showed.** Two channels rolled out together. The hook of one failed, and that of the other then ended the drain. A later `remove-channel` reloaded both servers at once, beyond the rack's limit.

**Cause.** A hook listed the failed channels at its start, so it missed a failure during its run. The adopted drain needed no grant.

**Fix.** A successful hook ends each drain that had finished before its start. A drain that a failure has left is adopted as a repetition of both hooks, under a grant, since an overlapping hook or an operator may have ended it.

**Cost and limits.** Such servers return to service a slot at a time, and only while the trackers have a majority.

**Tests.** `TestHookEndsTheDrainOfAChannelThatFailsMeanwhile`, `TestDrainThatMayHaveEndedIsAdoptedUnderAGrant`.
