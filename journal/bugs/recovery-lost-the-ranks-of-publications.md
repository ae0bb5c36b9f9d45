# Publications that a recovery had ended lost their ranks

**Found by.** A model, by reading the merge. Only a unit test has shown it.

**How it showed.** With 32 unfinished publications in a channel after a merge, the next `publish` removed all of them, and marked only one as superseded. A repetition of any other would rank as a new command, and could replace a later release. The merge likewise dropped those beyond the limit without a mark.

**Cause.** The publications that a recovery ends share its position, by which the displaced one was removed.

**Fix.** Exactly one entry is displaced. The merge lists a publication from before the fork once, and marks those beyond the limit as superseded.

**Cost.** None.

**Test.** `TestPublicationThatARecoveryEndedIsListedOrSuperseded`.
