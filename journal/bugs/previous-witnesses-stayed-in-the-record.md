# Previous witnesses stayed in a record without witnesses

**Found by.** A model, as an independent tester.

**How it showed.** By reading: a command while every server is down names no witnesses, and kept the previous ones. A restarted tracker would then require one of those for each command of a publisher.

**Cause.** `HasStricterPreviousVoters` looked only for a new witness.

**Fix.** It also holds if no witness remains, so the command drops the previous voters in a second record.

**Test.** `TestVotersWithoutWitnessesAreLessStrictThanPreviousOnesWithAny`.
