# `pull` accepted a file that had changed after its verification

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** `pull` exited with 0 although a finished file had been deleted, written or emptied in the work directory 10 s before the end.
On a mount that ignores letter case, a release with `README.md` and `readme.md` gave one file, with the bytes of the other.

**Cause.** It ended on `IsSealed`, which reads counters. Only the agent compared each file with its seal.

**Fix.** It ends on `VerifySeals`, which also starts the repair. Two names for one file would damage each other for ever, so `pull` first creates each set of similar names in a probe directory, and refuses a file system that merges them.
An agent's data directory on such a file system was not tried.

**Tests.** `TestPullRepairsAFinishedFileThatIsDeletedBeforeItsEnd`, `TestNamesThatTheFileSystemMergesAreRefused`. The second simulates the lookup; the tester's script used a FUSE mount.

**Cost.** One `stat` of each file at the end.
