# A tracker's snapshot lost a command that an origin alone had confirmed

**Found by.** The exhaustive test of the quorums, and then with real processes on a loop device.

**How it showed.** With every server stopped, a cap exited with 0. The tracker started from an earlier snapshot while the origin was down, and confirmed other commands. The origin returned with a second history.

**Cause.** Trackers that had detected no loss resumed from the servers alone, so that rollouts finish without the origin. That relied on their own disks.

**Fix.** A snapshot can replace a disk only between two mounts, so a tracker stores the identity of its mount. If most have a new one, their cluster runs the rollout controller but accepts no record, until a quorum that intersects every confirmation has answered.
It makes no server continuous meanwhile, so a second restart proves nothing either.

**Rejected.** By reasoning: requiring a server for every command, which fails each one while all servers are stopped, and all of an ephemeral fleet. Awaiting the origin after every restart, which blocks a rollback after a mere crash.

**Cost and limits.** After a reboot of most trackers and of every server among the voters, commands wait for each origin, or for `trackers recover`. Servers [follow the older record](../witnesses.md#what-no-system-can-do) until the origin returns.
A snapshot of a virtual machine's memory, and a rollback of a mounted file system, keep the mount.

**Tests.** `TestSnapshotOfATrackerFindsARecordThatAnOriginAloneHasConfirmed`, `TestServersFinishAfterTheOriginIsLostAndEveryHostHasRebooted`, `TestRemountedDisksAcceptNoRecordUntilTheOriginAnswers`, `TestResumptionFindsEveryConfirmedRecord`.

**Expected failure.** `TestSnapshotWithoutVotersAwaitsServersThatHaveReturnedSince`: until a command has named voters, departed servers are not awaited. [No fix is known](snapshot-omitted-servers-that-had-returned.md) that lets a fleet with retired servers upgrade.
