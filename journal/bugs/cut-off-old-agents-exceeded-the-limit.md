# Old agents behind a partition exceeded the limit of their rack

**Found by.** A model, as an independent tester.

**How it showed.** Three old agents of five were cut off, and two hooks ran at a limit of one.

**Cause.** The controller grants a slot without them, and they need only half of their rack.

**Fix.** In an unfinished rollout from before the upgrade, an unreachable old agent that has yet to activate the release holds a slot, unless its host refuses the leader's connection.

**Rejected.** By test: letting an unreachable old agent hold a slot. That kept the limit, but dead old agents then blocked their racks, and `TestActivationWithDeadAndCordonedServersOutlastsTheUpgrade` and `TestTrackerGroupIsUpgradedWhileMostServersAreDown` failed.

**Cost and limits.** The host of an old agent that is powered off looks cut off, and holds its slot in that rollout until `cordon` or `remove-node`. A firewall that rejects connections looks like an exit.

**Tests.** `TestUnreachableOldAgentOccupiesASlot`, `TestUnreachableOldAgentDelaysNoReleaseThatItCannotRead`, `TestOnlyARefusedProbeShowsTheExitOfAnOldAgent`.
