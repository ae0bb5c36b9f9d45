# A cordon prolonged the report of a staged release

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** A release was staged in 0.7 s. After a later `cordon`, its report had 19.9 s, limited by the network, and listed that server as unfinished.

**Cause.** A cordoned server no longer counted as done, and any change of that count moved the end.

**Fix.** A server that has staged the release stays done under a cordon, and only a higher count moves the end.

**A second tester** stopped an agent for 5 s, which moved the end to its restart. A server that has staged the release now also stays done while it is unreachable or reopens the release.

**Ephemeral servers** leave the fleet at a restart, so their return raised the count. Once a staging has ended, the report now keeps its servers: one that leaves stays done, and one that joins counts only as a canary or after the promotion. Keeping only those that leave would grow without a bound under an autoscaler.

**Tests.** `TestMaintenanceDoesNotProlongTheReportOfAStagedRelease`, `TestRestartDoesNotProlongTheReportOfAStagedRelease`, `TestRestartOfAnEphemeralServerDoesNotProlongTheReportOfAStagedRelease`.

**Cost.** As for an active release, the report does not show that a server downloads a staged release again. `status` does.
