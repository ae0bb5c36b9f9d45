# New nodes alone confirm the command after one of an earlier operator

**Found by.** A model, as an independent tester.

**How it showed.** An operator of the earlier version dropped the voters. The origin and the server were killed, new ones joined, and a current operator's `pause` exited with 0. The tracker lost its disk while the new nodes were cut off, the first two restarted, and the pause was lost.

**Cause.** `restoreDroppedVoters` applies only to a record without voters. The next record has some, and `ReplaceVoters` takes every known node, new ones too, for its previous voters.

**Fix.** Open: no fix was tried yet.

**Test.** `TestDroppedVotersAlsoConfirmTheNextCommandOfACurrentOperator`, an expected failure. It shows the confirmation, not the loss.
