# A tracker's snapshot omitted servers that had returned

**Found by.** A model, by reasoning about [an earlier fix](retired-servers-blocked-a-restart.md).

**How it showed.** Under a record without voters, two of three servers had shut down cleanly when a tracker's disk was copied. They returned, and confirmed a command without the origin. The tracker started from the copy while they were down, and accepted commands without theirs.

**Cause.** It omitted the nodes that its disk listed as departed, but those still counted for a confirmation.

**Fix.** A snapshot can list any set of nodes as departed, so no majority helps. Rows and columns do: until the first voters are confirmed, a record needs every origin or every server, and trackers on a new mount that omit departed nodes need one origin and one server.
Both rules apply only to a record with witnesses and no voters, which the fifth version writes. Under any other record without voters, those trackers omit no node. Earlier versions know no departures.
The first record with voters keeps its previous ones even if they are equal, since they show that the change may be unconfirmed.

**Rejected.** On paper: always awaiting departed nodes refuses even a rollback after the upgrade of a fleet with retired servers, while an `unknown` command still takes effect. Requiring the stricter confirmation in every fleet would burden one in which only publishers issue commands.

**Cost.** Between the upgrade and an operator's first confirmed command, a command is `unknown` while both an origin and a server are missing. After a new mount in that time, commands wait for an origin and a server, or for an ordinary quorum.
A fleet whose record has neither voters nor witnesses awaits departed servers after a new mount, if they are half of all.

**Tests.** `TestSnapshotWithoutVotersAwaitsServersThatHaveReturnedSince`, `TestSnapshotFromBeforeTheFirstVotersFindsEveryConfirmedRecord`, `TestFirstCommandAfterAnUpgradeNeedsEveryOriginOrEveryServer`, `TestUpgradeAwaitsNoRetiredNode`, and with the fifth version's binary and a loop device `TestReturnedServersConfirmNoCommandThatASnapshotFromBeforeTheUpgradeWouldLose`.
