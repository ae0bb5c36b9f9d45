# Old agents behind a partition exceed the limit of their rack

**Found by.** A model, as an independent tester.

**How it showed.** Three old agents of five were cut off, and two hooks ran at a limit of one.

**Cause.** The controller grants a slot without them, and they need only half of their rack.

**Fix.** None. Run `pause` before the upgrade.

**Rejected.** By test: letting an unreachable old agent hold a slot. That kept the limit, but dead old agents then blocked their racks, and `TestActivationWithDeadAndCordonedServersOutlastsTheUpgrade` and `TestTrackerGroupIsUpgradedWhileMostServersAreDown` failed. Untried: the same only for agents whose address does not refuse connections, and that are at least half of their rack.

**Cost.** None.

**Tests.** `TestUnreachableOldAgentOccupiesASlot` is the expected failure.
