# A resolved `unknown` outcome returned after a restart of the agents

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `releases` said `unknown`, then `succeeded`, and `unknown` again.

**Cause.** The evidence ended with each agent's process.

**Fix.** An agent keeps it across a clean restart.

**Cost and limits.** A crash before the next command still loses it.

**Tests.** `TestCleanRestartKeepsTheSurvivedActivations`.
