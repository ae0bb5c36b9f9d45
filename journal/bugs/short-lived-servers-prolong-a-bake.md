# Short-lived servers prolong a bake (open)

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it shows.** Ephemeral servers join outside a plan's explicit steps, and each exits before a whole bake. The last step bakes for as long as one joins each minute.

**Cause.** `expectsAddedServer` accepts servers that have joined during the plan, and each exit extends the wait by `LossTimeout`.

**Why it is open.** No fix was tried. Ignoring those servers would let a step whose servers are all replaced pass without a bake.

**Test.** `TestShortLivedServersProlongNoBake`, an expected failure.
