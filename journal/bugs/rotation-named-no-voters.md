# `rotate-key` named no new voters

**Found by.** A model, as an independent tester.

**How it showed.** Two servers had joined before a rotation. With the origin and the first server down, the next command was `unknown`, although the manual says that any command names new nodes.

**Cause.** The rotation signed its records without the tracker's proposal.

**Fix.** Its first record takes the proposal, and the second drops the previous voters.

**Test.** `TestRotationNamesTheNodesThatHaveJoinedAsVoters`.
