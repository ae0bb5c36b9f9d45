# `publish` of an unselected variant awaited a stopped origin

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** One of two origins was down. A release with a variant that no server selects became active, but `publish` never returned. With only one origin it succeeded, as the manual says.

**Cause.** The default of `--copies` counted unreachable nodes. For such a variant, the two origins are the only nodes that can hold it.

**Fix.** An origin that is absent does not count for a variant that none of the channel's servers has selected during the wait. The command warns, as it does with one origin.

**Cost.** Such a variant has one copy until that origin returns. `--copies 2` still waits. So does the default if a server that selects the variant is down, or if the trackers know no server of the channel.

**Test.** `TestUnselectedVariantAwaitsNoAbsentOrigin`.
