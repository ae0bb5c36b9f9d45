# A repeated hook ran on a release that was known to be damaged

**Found by.** A model, as a tester, with real processes.

**Symptom.** `retry-hook` or a restart ran the hook during a repair. It loaded wrong bytes, and `--wait` exited 0.

**Cause.** Only a switch required a sealed release.

**Fix.** A repetition requires it too, before and after the wait for its turn.

**Cost.** The hook waits for the repair.

**Tests.** `TestSelectAction`.

**Successors of deleted tests.** `TestNextActionAfterAnUnfinishedHook`, `TestActivationNeedsCatchUpVerificationAndAGrant`
