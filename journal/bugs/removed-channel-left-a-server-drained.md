# A removed channel left a server drained

**Found by.** A model, as an independent tester.

**How it showed.** The hook of a channel's first release failed. After `remove-channel`, the server was `active`, and no hook had ended its drain.

**Cause.** A failed hook cleared the only record of the drain.

**Fix.** The state keeps `has_failed_undrain`, and a removed channel passes its drain to another one, which must not be removed itself.

**Cost and limits.** Open: without another channel that has a hook and a release, nothing can end the drain, and the agent forgets it. Keeping it was rejected by reasoning: no command could clear that state. An agent that is stopped during the removal does not open the history of a pattern's channel again.

**Tests.** `TestRemovedChannelDelegatesTheDrainOfItsFailedHook`, `TestRemovedChannelDoesNotAdoptItsOwnDrain`; expected failure: `TestDrainWithoutAnAdopterIsRemembered`.
