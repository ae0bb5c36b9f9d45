# A backup of a stopped agent erases a later crash

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** In its bake, a canary is stopped for a backup, and started again. It is killed, and returns with that backup. The plan succeeds.

**Cause.** The agent reports [`may_have_lost_fault`](copied-disk-erased-a-crash.md) only if the copy shows no clean exit. This one shows that of an earlier process. By reading, a backup from under an earlier cordon has the same effect.

**Open.** No fix was attempted. The state and the controller's entry would have to identify the process that has exited. To report every restore would instead fail a good plan after a clean exit that no tracker has heard.

**Test.** `TestBackupOfAStoppedAgentErasesNoLaterCrash` is an expected failure.
