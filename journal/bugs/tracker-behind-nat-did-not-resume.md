# A tracker that cannot dial itself did not resume

**Found by.** A model, as an independent tester.

**How it showed.** After a restart behind address translation, rollouts with hooks stalled until the next command.

**Cause.** A tracker learned that it is a member only by polling itself, or from a command.

**Fix.** It also takes the addresses at which its nodes have reached it.

**Cost and limits.** It resumes up to a second later than one that dials itself.

**Tests.** `TestOnlyTheSoleMemberTakesALaterRecordForAStaleDisk`.
