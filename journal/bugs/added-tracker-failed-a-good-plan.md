# `trackers add` failed a good plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The new tracker became the leader during a bake, and the plan rolled back at once.

**Cause.** Its table was still empty, and a name that the table lacked counted as lost.

**Fix.** A name without a tombstone is unheard: it keeps its entry for 5 s, is then silent, and is lost after the leader has listened for a minute. Followers also relay the servers that they do not reach, so a step never sees a part of the fleet.

**Cost and limits.** A new leader grants nothing for up to 5 s while it lacks a granted or observed server.

**Tests.** `TestLeaderWithoutAServerListFailsNoPlan`, `TestNewLeaderLearnsOfTheServersThatNoMemberReaches`.
