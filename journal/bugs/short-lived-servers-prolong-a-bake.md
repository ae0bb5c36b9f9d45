# Short-lived servers prolong a bake

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it shows.** Ephemeral servers join outside a plan's explicit steps, and each exits before a whole bake. The last step bakes for as long as one joins each minute.

**Cause.** `expectsAddedServer` accepts servers that have joined during the plan, and each exit extends the wait by `LossTimeout`.

**Fix.** A step waits for such replacements only until more of them have left than it had other servers. It does not wait for one that has left before its grant.

**Not chosen.** Ignoring all of them. A step whose servers are replaced once would then pass without a bake.

**Cost and limits.** After that turnover, the step ends without a whole bake on a server that it adds, as it does if all of them leave.

**Tests.** `TestShortLivedServersProlongNoBake`, `TestShortLivedReplacementsProlongNoBake`, `TestShortLivedServerEndsNoBakeOfARestartingOne`.
