# An unheard exit in a later step suspended a plan

**Found by.** A model, as an independent tester.

**How it showed.** A server of step 2 exited during step 1, while the sole tracker was down. The plan waited until `clear-halt`.

**Cause.** A new cluster suspected every unreachable server of holding a grant.

**Fix.** If the trackers have the plan's state, a server of a later step counts as down.

**Cost and limits.** A server of the current step still suspends the plan. After a restore from an earlier step, a silent server of a later one counts as down, not as failed.

**Test.** `TestUnheardExitInALaterStepSuspendsNoPlan`.
