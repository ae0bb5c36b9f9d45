# A rerun of the deployment script replaced a fix that one tracker had missed

**Found by.** A model, as a tester, with real processes.

**How it showed.** One of three trackers was cut off while v3 replaced v2. A rerun of the job of v2 heard first from that tracker, deployed v2 again through the majority, and exited with 0.

**Cause.** The script's guard read `releases`, which any one tracker answers.

**Fix.** `releases NAME` first asks a majority for the newest record, and sets `is_confirmed` only if its answer includes that. The script acts on no other answer.

A testing model found two gaps. The list of commands still came from the stale tracker, so a rerun rolled back during a fix's upload; the list must now reach the confirmed record too. And one emptied, cut-off tracker passed for a new fleet; that now takes most of the listed trackers.

**Rejected.** By reasoning: testing for the warning of a stale history. A tracker notices its isolation only after some seconds.

**Cost and limits.** One round trip between the trackers. Without a majority, `releases NAME` answers 10 s later. A release that is committed between the guard and the next command is still missed.

**Tests.** `TestDeploymentScriptActsOnNoUnconfirmedHistory` failed before the fix; `TestOnlyATrackerMajorityConfirmsADeployment`, `TestStaleRecordsConfirmNoDeployment`, `TestMinorityOfEmptyTrackersConfirmsNoHead`.
