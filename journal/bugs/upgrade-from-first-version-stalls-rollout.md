# An upgrade from the first version stalls a rollout

**Found by.** A model, testing the unchanged binaries as separate processes.

**How it showed.** During a capped rollout of the first version, the tracker, the origin and one of four agents were upgraded. The rollout stalled, and `status` called the running agents unreachable. It finished once the other agents were upgraded. An upgrade to the third version behaves the same.

**Cause.** Since the third version, a tracker refuses the reports of the first version's nodes. Transfers stop because the first version has version 1 of the peer protocol, and each side refuses the other's `Hello`.

**Fix.** **Open.** None was tried, since no small one exists. Accepting the old reports would correct `unreachable`, but move no piece: that needs a second peer protocol and its scheduler messages, kept only so that old programs run. Finish the rollout beforehand, as the changelog says and `TestFleetIsUpgradedWhileItRuns` does, or upgrade every agent.

**Test.** `TestUpgradedTrackerServesAgentsOfTheFirstVersion`, an expected failure, shows the refusal.
