# A new server preceded the copies of a halt

**Found by.** A model, as an independent tester.

**Symptom.** Emptied trackers heard only a new server, on which a halted release worked. The rollout succeeded, so the copies of the halt were ignored when the other servers reconnected.

**Cause.** Emptied trackers do not know that there are other servers.

**Fix.** While they hear only new servers, they finish no step for a minute. After that the release succeeds among those, but the first copy of the halt restores it, before its server gets a grant. The epoch of a copy shows that no success has followed the halt. Trackers that have started the active rollout themselves count epochs from 2³², so that those of emptied trackers cannot overtake them.

**Rejected.** Waiting indefinitely would stall a fleet whose servers have all been replaced, which produces the same reports. Reopening the rollout would take back a result that commands and events have reported.

**Cost and limits.** The result stays a success, so a plan that had yet to roll back does not, and new servers still get the release. The servers that return stay halted until `rollback`, `retry-hook`, `cordon` or `clear-halt`. If the trackers had already started without the state of this rollout before the halt, its epoch can be too low, and the copy is ignored.

**Tests.** `TestNewServerEndsNoHaltBeforeTheOthersReconnect` and `TestNewServerEndsNoHaltOfServersThatAreCutOff`. As an expected failure, the latter demanded that the release does not succeed. It now demands that the halt returns with all its failures, and that no returning server activates the release.
