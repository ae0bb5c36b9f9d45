# A removed tracker marked its disk as restored

**Found by.** A model, as an independent tester.

**How it showed.** Two trackers were removed, kept running and were added again. After a later power loss, one dead server blocked every command.

**Cause.** A later record from a node proves that the disk of a sole member is old, but the check did not ask whether the tracker is that member. The flag could be cleared only once in a process, by a call that also blocked others on a hung disk.

**Fix.** It checks the member's address, and the flag can be cleared again.

**Cost and limits.** None.

**Tests.** `TestOnlyTheSoleMemberTakesALaterRecordForAStaleDisk`.
