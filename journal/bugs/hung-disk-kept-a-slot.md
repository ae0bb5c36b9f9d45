# A server whose disk hung during its hook kept its slot, and blocked a rollback

**Found by.** A model, as an independent tester, with real processes and `fsfreeze`.

**How it showed.** The hook exited with 0, but 150 s after `rollback v1` the server still reported it as running. The other three servers of its rack waited for the slot on the withdrawn release.

**Cause.** The activator published each change after its write, and waited for that without a timeout. Only the switch had a watchdog.

**Fix.** Every write of the activator has a timeout of 30 s, and then counts as failed, for which the rules existed: the state is published, hooks run, and no switch happens. A late result still counts.

**Cost.** A hook can start before its start is stored, as it could after a failed write, so a crash during that hook may not count. A granted switch fails after 90 s of a blocked write instead of 120 s.

**Tests.** `TestHungWriteAfterAHookFreesTheSlot`, `TestSwitchWaitsForAHungWriteOnlyUntilItsTimeout`. With real processes, the rollback now finishes beside that server. Beside one whose disk hung while it waited for its slot, the rack switched in 96 s, and in 111 s with drains.
