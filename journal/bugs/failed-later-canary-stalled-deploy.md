# A later canary's failure stalled `deploy`

**Found by.** A model, as an independent tester.

**How it showed.** The step's server failed the hook of a later staged release, and `deploy` timed out.

**Cause.** The controller omitted a server that had attempted a later release, but the command only one that had loaded it.

**Fix.** The command counts a failure too, and ends as `superseded`.

**Cost and limits.** None.

**Test.** `TestLaterReleaseOnTheServersOfAStepSupersedesThePlan`.
