# A voter outlasted its tombstone

**Found by.** A model, as an independent tester, by reading the code.

**How it showed.** A voter that had become ephemeral and left was awaited again once its tombstone was compacted. `remove-node` refused the unknown name.

**Cause.** Only the membership table decided which names `remove-node` accepts.

**Fix.** It accepts every voter and previous voter of the newest record. Previous voters now also [leave the record](restarted-tracker-awaited-previous-voters.md) with the command that replaces them.

**Cost and limits.** Until then the name counts as silent, since a table that lacks it proves no exit.

**Tests.** `TestVoterWithoutAMembershipEntryCanBeRemoved`.
