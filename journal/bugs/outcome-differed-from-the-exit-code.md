# `deploy` gave `activation_failed` with exit code 3

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Its `--timeout` had expired during the plan's rollback.

**Cause.** The outcome followed the error, and the exit code the context.

**Fix.** A timeout or a signal decides both.

**Cost and limits.** None.

**Tests.** `TestSelectOutcome`.
