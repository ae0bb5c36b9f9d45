# `remove-node` was lost with the tracker's disk

**Found by.** A model, as an independent tester.

**How it showed.** It exited with 0 while every node was stopped. After the tracker's disk was replaced, the server was listed again, and blocked every command.

**Cause.** Its record needed no copy, and the tombstones followed that record.

**Fix.** The tombstones come first. The record drops the names from the voters, and needs a quorum of the rest. A node saves its table before it stores that record.

**Cost and limits.** It ends as `unknown` without those nodes. Only the removal of the last voter needs no copy.

**Tests.** `TestRemovalOfANodeSurvivesTheTrackersDisk`.
