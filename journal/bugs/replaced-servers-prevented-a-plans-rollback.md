# Replaced servers prevented a plan's rollback

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** With `--max-failures 2`, both ephemeral servers of a step were replaced under new names during the bake. Both replacements failed their health check, and the plan neither rolled back nor continued.

**Cause.** The halt counted each departed server beside its replacement (2 of 4 failed), while the step omitted them (0 of 2 healthy).

**Fix.** Both use `countDepartures`. Each server that is late for the bake, or has joined during the plan, replaces one departed server.

**A bug of that fix.** Only the leader's memory held the join, so the plan stalled again after a change of leader. The entry now stores it.

**Cost and limits.** A leader that has not seen a server join takes it for a replacement if it has no release at its grant, except in a channel's first release.

**Tests.** `TestPlanFailsOnTheReplacementsOfItsStep`, `TestPlanFailsOnEarlyReplacementsAfterAChangeOfLeader`, `TestPlanFailsOnTheSecondReplacementOfItsOnlyServer`.
