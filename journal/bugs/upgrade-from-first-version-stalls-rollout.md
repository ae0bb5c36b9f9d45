# An upgrade from the first version stalls a rollout

**Found by.** A model, testing the unchanged binaries as separate processes.

**How it showed.** During a capped rollout of the first version, the tracker, the origin and one of four agents were upgraded. The rollout stalled, and `status` called the running agents unreachable. It finished once the other agents were upgraded. An upgrade to the third version behaves the same.

**Cause.** Since the third version, a tracker refuses the reports of the first version's nodes. Transfers stop because the first version has version 1 of the peer protocol, and each side refuses the other's `Hello`.

**Fix.** A node whose connection was refused within the last 5 s is `failed`, with the reason that it needs an upgrade, and so is the rollout's condition. Once it stops connecting, it is `unreachable`.
Until then it occupies a slot of its rack if it has a hook: the controller had granted an upgraded peer beside its running hook.

**Cost and limits.** No piece moves between the two versions: that needs a second peer protocol and its scheduler messages, kept only so that old programs run. Finish the rollout beforehand, as the changelog says and `TestFleetIsUpgradedWhileItRuns` does, or upgrade every agent. Servers with hooks then wait for the first command, which forms the tracker group.

**Tests.** `TestUpgradedTrackerShowsAgentsOfTheFirstVersionAsFailed`, `TestRefusedNodeIsFailedUntilItStopsConnecting`, `TestRunningAgentOfTheFirstVersionOccupiesASlot`. The stall is the expected failure of `TestUpgradedTrackerServesAgentsOfTheFirstVersion`.
