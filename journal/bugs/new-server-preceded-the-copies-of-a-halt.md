# A new server preceded the copies of a halt (partly open)

**Found by.** A model, as an independent tester.

**Symptom.** Emptied trackers heard only a new server, on which a halted release worked. The rollout succeeded, so the copies of the halt were ignored when the other servers reconnected.

**Cause.** Emptied trackers do not know that there are other servers.

**Fix.** While they hear only new servers, they finish no step for a minute.

**Open.** After a longer partition the release still succeeds. Those trackers cannot tell it from a fleet whose servers have all been replaced. Reopening the rollout when a copy arrives was not tried.

**Tests.** `TestNewServerEndsNoHaltBeforeTheOthersReconnect`, and the expected failure `TestNewServerEndsNoHaltOfServersThatAreCutOff`.
