# A crash after a hung write failed no plan

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** A server's disk hung during its hook, and it crashed during the bake. The plan succeeded on every server.

**Cause.** Since [a hung write times out](hung-disk-kept-a-slot.md), the server reported a success that its disk lacked. The next process took that for a block snapshot, and recorded no crash.

**Fix.** Such a success is reported together with a fault, so it counts against the release at once.

**Cost and limits.** A good release fails on a server whose disk hangs for 30 s at the end of its hook. By reading, a write that fails at once still hides a later crash.

**Test.** `TestHungWriteAfterAHookFreesTheSlot`.
