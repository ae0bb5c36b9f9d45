# A cordon prolonged the report of a staged release

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** A release was staged in 0.7 s. After a later `cordon`, its report had 19.9 s, limited by the network, and listed that server as unfinished.

**Cause.** A cordoned server no longer counted as done, and any change of that count moved the end.

**Fix.** A server that has staged the release stays done under a cordon, and only a higher count moves the end.

**Test.** `TestMaintenanceDoesNotProlongTheReportOfAStagedRelease`.

**Cost.** None.
