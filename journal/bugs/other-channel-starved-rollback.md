# Another channel's publications starved a rollback

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Only servers held the target, one of them hung, and another channel published twice a second. `rollback` never committed.

**Cause.** Since an [earlier fix](other-channel-displaced-a-rollback-target.md), a release in any channel repeated the check of the holders, which then took a second.

**Fix.** Only a channel that one of those holders serves repeats it. A channel of the holders still starved the command, so after two checks that have asked for a lease, no release repeats it. The lease keeps them from displacing the target.

**Faults of the first fix.** A model found, on separate processes, that the command still starved if an origin held the target and one of three trackers was frozen: each check took a second, and none asked for a lease. It timed out after 40 s, and now takes 7 s. A repeated check asks the origins for a lease too. The bound also omitted the rollback's own channel. And, by reading, a refused check could use up the bound, so that the attempt which confirms a refusal skipped the check; no test covers that.

**Cost and limits.** A lease prevents no eviction for space, and a node that cannot be dialled has none. If another release then takes the last copy, the rollback ends as `unknown` instead of being refused.

**Tests.** `TestRollbackChecksAgainOnlyForAChannelOfItsHolders`, `TestRollbackIsNotStarvedByAnotherChannelOfItsHolders`.
