# A crash after a hung write failed no plan

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** A server's disk hung during its hook, and it crashed during the bake. The plan succeeded on every server. A second tester showed the same with an aborted ext4 journal, where the write fails at once.

**Cause.** Since [a hung write times out](hung-disk-kept-a-slot.md), the server reported a success that its disk lacked. The next process took that for a block snapshot, and recorded no crash.

**Fix.** Such a success is reported together with a fault, so it counts against the release at once. That holds for a write that hangs or fails, also for lack of space in spite of the reserve, as it can with copy-on-write. A full disk fails no rollback, and no repeated hook of a release whose success it has stored: neither decides whether a step of a plan passes.

**Cost.** A good release fails on a server whose disk hangs for 30 s, or fails that write, at the end of its hook. After a rollback on such a full disk, a crash is not counted.

**Tests.** `TestHungWriteAfterAHookFreesTheSlot`, `TestSuccessWhoseWriteFailsIsAFault`, `TestRepeatedSuccessThatAFullDiskCannotStoreIsNoFault`. The full disk was found by reading, and is tested only with an injected error.
