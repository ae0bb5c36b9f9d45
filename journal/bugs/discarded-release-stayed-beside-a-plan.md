# Servers kept a discarded release while a step or halt withheld the selected one

**Found by.** Two models, as independent testers, with real processes.

**How it showed.** They stayed on it for as long as the plan was halted.

**Cause.** The recovery moved the active release above the discarded activations, but not its fallback.

**Fix.** It moves the plan's fallback too, or repeats the last good rollout at a higher position. The controller withholds that position from servers that run a release of the selected history.

**Cost and limits.** A fallback that is a rollback without a good outcome is moved only for a plan.

**Tests.** `TestRecoveryMovesTheFallbackAboveTheDiscardedReleases`, `TestMovedFallbackReplacesOnlyADiscardedRelease`.
