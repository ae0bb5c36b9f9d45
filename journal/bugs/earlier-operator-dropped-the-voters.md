# An operator of the earlier version dropped the voters

**Found by.** A model, as an independent tester, by reading the code.

**How it showed.** Its record names no voters, so a new origin alone could confirm it, while a process with the parent record resumed from the named voters.

**Cause.** That program does not know the fields.

**Fix.** The tracker requires a quorum of the last named voters for such a record and its descendants without voters. [The next record with voters](new-nodes-alone-confirm-after-dropped-voters.md) names them as its previous ones.

**Cost and limits.** It finds them only among the records that it has. Resumption counts every known node until a current operator's command.

**Tests.** `TestVotersThatAnEarlierOperatorDropsStillConfirm`.
