# An upgrade from the first version stalls a rollout

**Found by.** A model, testing the unchanged binaries as separate processes.

**How it showed.** During a capped rollout of the first version, the tracker, the origin and one of four agents were upgraded. The rollout stalled, and `status` called the running agents unreachable. It finished once the other agents were upgraded. An upgrade to the third version behaves the same.

**Cause.** Since the third version, a tracker refuses the reports of the first version's nodes. Why the transfers between peers stop too was not traced.

**Fix.** **Open.** None was tried: it needs the first version's node protocol again. Finish the rollout beforehand, or upgrade every agent.

**Test.** `TestUpgradedTrackerServesAgentsOfTheFirstVersion`, an expected failure, shows the refusal.
