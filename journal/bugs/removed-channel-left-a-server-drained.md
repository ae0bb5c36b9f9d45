# A removed channel left a server drained

**Found by.** A model, as an independent tester.

**How it showed.** The hook of a channel's first release failed. After `remove-channel`, the server was `active`, and no hook had ended its drain.

**Cause.** A failed hook cleared the only record of the drain.

**Fix.** The state keeps `has_failed_undrain`, and a removed channel passes its drain to another one, which must not be removed itself.

**A second route.** Without another channel that had a hook and a release, the agent forgot the drain. It also did so for a channel that it no longer followed after a restart.
The state now keeps that drain until a hook succeeds or a channel can adopt it, and `status` has the warning `drained` meanwhile. At its start, an agent takes over the drains in the histories that it does not open.

**Cost and limits.** No hook can end such a drain, so the operator does, under a cordon, which clears it.

**Tests.** `TestRemovedChannelDelegatesTheDrainOfItsFailedHook`, `TestRemovedChannelDoesNotAdoptItsOwnDrain`, `TestDrainWithoutAnAdopterIsRemembered`, `TestDrainThatNoHookCanEndIsReportedUntilACordon`, `TestDrainOfAnUnsubscribedChannelIsEnded`.
