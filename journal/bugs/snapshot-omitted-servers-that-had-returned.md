# A tracker's snapshot omitted servers that had returned

**Found by.** A model, by reasoning about an earlier fix.

**How it showed.** Under a record without voters, two of three servers had shut down cleanly when a tracker's disk was copied. They returned, and confirmed a command without the origin. The tracker started from the copy while they were down, and accepted commands without theirs.

**Cause.** It omitted the nodes that its disk listed as departed, but those still counted for a confirmation.

**Still open.** The same happens if a tracker of the fifth version has confirmed the command. The upgraded tracker then has the same disk and the same answers as in the upgrade of a fleet with two retired servers, so it must refuse both or accept both.
To refuse both blocks even a rollback after such an upgrade, which is the more likely case. The fleet reports two histories when a holder returns. A snapshot from after an operator's first command is safe.

**Failed.** Until the first voters were confirmed, a record needed every origin or every server, and trackers on a new mount one of each. That protected only the commands of upgraded trackers, and was reverted because it broke upgrades without any snapshot:
[with ephemeral servers](upgrade-awaited-a-retired-origin.md), and [after the replacement of the trackers' disks](upgrade-rule-returned-on-new-disks.md).

**Expected failures.** `TestSnapshotWithoutVotersAwaitsServersThatHaveReturnedSince`, and with the fifth version's binary and a loop device `TestReturnedServersConfirmNoCommandThatASnapshotFromBeforeTheUpgradeWouldLose`.
