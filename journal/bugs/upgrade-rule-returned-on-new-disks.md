# A rule for upgrades returned on trackers with new disks

**Found by.** A model, as an independent tester.

**How it showed.** Every node had stored the first command after an upgrade. The origin and one server were killed, and the trackers got empty disks one at a time. Every command was then `unknown`.

**Cause.** A [fix for snapshots](snapshot-omitted-servers-that-had-returned.md) required every origin or every server until that command was confirmed. No record showed the confirmation, and a new disk has no report from an absent node.

**Fix.** That fix was reverted, for [another regression](upgrade-awaited-a-retired-origin.md) too.

**Cost.** The bug of the snapshots is open again for the commands of upgraded trackers.

**Test.** `TestTrackerThatHasMissedTheFirstCommandAfterAnUpgradeNeedsAnOrdinaryQuorum`.
