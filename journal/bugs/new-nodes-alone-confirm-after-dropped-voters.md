# New nodes alone confirm the command after one of an earlier operator

**Found by.** A model, as an independent tester.

**How it showed.** An operator of the earlier version dropped the voters. The origin and the server were killed, new ones joined, and a current operator's `pause` exited with 0. The tracker lost its disk while the new nodes were cut off, the first two restarted, and the pause was lost.

**Cause.** The dropped voters had to store only the first record without voters. The next record with voters took every known node, new ones too, for its previous voters.

**Fix.** The dropped voters confirm every record without voters, also after an earlier operator's `remove-node`. The tracker passes them to the operator, whose record names them as its previous voters.

**Cost.** While they are down, commands are `unknown` until they return or are removed, as with named voters.

**Test.** `TestDroppedVotersAlsoConfirmTheNextCommandOfACurrentOperator`, `TestCommandNamesDroppedVotersAsItsPreviousVoters`.
