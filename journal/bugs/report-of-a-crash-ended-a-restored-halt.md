# The report of a crash ended a halt that was restored after a success

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A plan had halted on a host that stayed down. Emptied trackers recorded a success on a new server, and then restored the halt from the returning ones. When the host rebooted, the halt ended without a command.

**Cause.** The restored entry of a lost server has no cause. After a success, the controller disregarded the server's fault, and exempted the entry.

**Fix.** The fault of a server whose failure is one of the halt's still counts after a success, and its entry is then not exempted.

**Cost.** None. A lost server that returns with an empty disk was not tested.

**Test.** `TestReportOfACrashEndsNoHaltThatWasRestoredAfterASuccess`.
