# An upgrade to the controller exceeded the rack limit, and activated a halted release

**Found by.** A model, upgrading a running fleet of the fourth version without `pause`.

**How it showed.** A rack with both versions ran 6 hooks at a limit of 3. Old agents that restarted after the trackers' upgrade activated a halted release.

**Cause.** Upgraded nodes did not answer `/v2/reload`, and an old agent takes a silent peer for a free slot and a silent tracker for no halt. The controller did not count an old agent's hook, and gave an imported attempt a grant without a slot.

**Fix.** Package `legacyreload` answers. An upgraded agent occupies a slot for as long as it may get a grant, and a tracker sends the failures and two markers for a halt.
The controller counts the hooks that old agents report, and delays a grant in their rack by 10 s, the longest claim. An interrupted hook needs a slot after the upgrade.

**Rejected.** A constant "wait" does not exist in that protocol: a peer can occupy only one slot, and a tracker can only send failures, which a rollback or a repeated hook ignores.
Markers that were never cancelled stopped old agents for good after a hook that the upgrade itself had interrupted.

**Cost and limits.** The 10 s, and one call to each rack peer for each channel with hooks at an agent's start.
Two limits belong to the old program, by its source. An agent that reaches neither a peer nor a tracker cannot be told of slots or halts.
And it does not report its `--max-hook-failures`, so the controller assumes 2; more markers would halt a server whose operator has allowed more failures.

**A slow switch.** An old agent reports its hook only after its switch, which can outlast the 10 s. Its claim also calls the trackers, so it now occupies a slot from that call until it reports a wait, the release or a failure, for up to a minute.
Only a unit test covers that (`TestClaimOfAnOldAgentOccupiesASlotDuringItsSwitch`). A leader that has not received the call still relies on the 10 s.

**Tests.** `TestRackWithBothVersionsKeepsItsLimit`, `TestOldAgentLearnsAHaltFromUpgradedTrackers` and `TestCrashOfAnUpgradedServerHaltsItsOldRackPeers` run the released binary, and failed before the fix.
