# Another channel's publications starved a rollback

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Only servers held the target, one of them hung, and another channel published twice a second. `rollback` never committed.

**Cause.** Since an [earlier fix](other-channel-displaced-a-rollback-target.md), a release in any channel repeated the check of the holders, which then took a second.

**Fix.** Only a channel that one of those holders serves repeats it. A channel of the holders still starved the command, so after two checks that have asked the servers for a lease, only a release in the rollback's own channel repeats it. The lease keeps the others from displacing the target.

**Cost and limits.** A lease prevents no eviction for space, and a server that cannot be dialled has none. If another channel then takes the last copy, the rollback ends as `unknown` instead of being refused.

**Tests.** `TestRollbackChecksAgainOnlyForAChannelOfItsHolders`, `TestRollbackIsNotStarvedByAnotherChannelOfItsHolders`.
