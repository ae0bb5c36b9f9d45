# A server that a halt had spared activated the discarded canary release

**Found by.** A model, as a lead; reproduced with real processes.

**How it showed.** Staged v2 crashed two servers of its canary rack, and halted. v3 was staged, and `clear-halt` followed. A third server of the rack, which had never run v2, lost its disk, activated v2 and crashed.

**Cause.** `publish --stage` lists the servers that run the previous staged release or are about to, so that they keep it. It omitted waiting servers only after a reported failure, and a crashed server reports none.

**Fix.** It also omits a server that reports a halt.

**Rejected.** By reasoning: exempting earlier canary releases from `clear-halt`. A restored former canary could then stay halted on an old release, and `clear-halt` would not end that.

**Cost and limits.** None. After `clear-halt`, an emptied server that did switch to v2 still gets it again, as any former canary does.

**Tests.** `TestServerThatCrashesHaveHaltedIsNoFormerCanary`.
