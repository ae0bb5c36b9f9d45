# A tolerated failure that was heard first halted a plan

**Found by.** A model, as an independent tester.

**Symptom.** Emptied trackers heard a server with a tolerated failure before the other ephemeral servers. The plan halted, and stayed halted when those reported.

**Cause.** That server was all of its step, and a halt stands whichever servers join.

**Fix.** For a leader's first minute, failures that such a plan may tolerate only suspend it. A halt that the servers' copy has stands at once.

**Cost and limit.** Its rollback starts up to a minute later. If the other servers take longer, the plan still halts.

**Test.** `TestToleratedFailureThatIsHeardFirstFailsNoPlan`.
