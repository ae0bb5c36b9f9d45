# A resolved `unknown` outcome returned after eight rollouts

**Found by.** A model, as a lead; reproduced with real processes.

**How it showed.** v1 was replaced while its servers were frozen, so its outcome was signed as `unknown`. Once they reported again, `releases` said `succeeded`. Eight rollouts later it said `unknown` again.

**Cause.** Only the servers' reports resolved it. They cover the eight past rollouts of the newest record, and end with each agent's process.

**Fix.** The next command that replaces the active release signs the resolved outcome.

**Cost and limits.** None. If the agents restart before that command, the outcome is `unknown` again.

**Tests.** `TestResolvedUnknownOutcomeOutlastsTheReportsOfTheServers`.
