# A cordon prolonged the report of a staged release

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** A release was staged in 0.7 s. After a later `cordon`, its report had 19.9 s, limited by the network, and listed that server as unfinished.

**Cause.** A cordoned server no longer counted as done, and any change of that count moved the end.

**Fix.** A server that has staged the release stays done under a cordon, and only a higher count moves the end.

**A second tester** stopped an agent for 5 s, which moved the end to its restart. A server that has staged the release now also stays done while it is unreachable or reopens the release.

**Open.** The restart of an ephemeral server still moves the end, since `updateServers` forgets a server that has left, and its return raises the count. No fix was attempted. `TestRestartOfAnEphemeralServerDoesNotProlongTheReportOfAStagedRelease` is an expected failure.

**Tests.** `TestMaintenanceDoesNotProlongTheReportOfAStagedRelease`, `TestRestartDoesNotProlongTheReportOfAStagedRelease`.

**Cost.** As for an active release, the report does not show that a server downloads a staged release again. `status` does.
