# A recovery took a canary of the selected history back

**Found by.** A model, as an independent tester.

**How it showed.** A server ran a staged release that a `deploy` had replaced. After a recovery that selected its history, it loaded the plan's fallback.

**Cause.** A recovery moves releases above every earlier position. The controller then guessed from three kinds of position whether a server had passed the fallback, and that of a staged release was none of them.

**Fix.** The recovery signs `moves`: the rank of each activation of the selected history among the moved releases. Agents and the controller apply one rule: a server takes no release below its rank. A discarded activation has no entry, so it precedes every moved release.

**Rejected.** On paper: comparing with the fallback's `selected_position`. A publication that commits late has positions of earlier releases above that, and the fallback of a first recovery has one above the active release's.

**Cost and limits.** A new field of at most 128 pairs for each channel. An activation that neither the selected head nor a stored record names counts as discarded. A command of an operator that predates the field drops it.

**Tests.** `TestRecoveriesMoveOnlyServersWithDiscardedReleasesToTheFallback`
