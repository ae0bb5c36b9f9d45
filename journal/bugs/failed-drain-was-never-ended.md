# A failed or cancelled drain was never ended

**Found by.** A model, as an independent tester.

**How it showed.** A drain that failed or timed out left a healthy server out of its load balancer. So did a `pause` during the drain for a channel's first release, although the server served another channel.

**Cause.** The hook for the old release ran after a failed drain only with `--revert-on-hook-failure`, and only if the channel had an old release. A failed drain before a repeated hook cleared the record of the drain.

**Fix.** The hook ends every drain. A channel without a release passes its drain to another channel, and forgets it once that has stored it.

**Rejected.** By reasoning: no drain before a first release, since its hook may restart a service that another channel uses; and a granted repetition in the other channel, which would begin with the drain that has just failed.

**Cost.** One more run of a hook, without a grant. A server whose current release has failed stays drained, since only `retry-hook` repeats that hook.

**Tests.** `TestDrainWithoutASwitchIsUndoneWithoutAGrant`, `TestFailedDrainOfARepeatedHookIsEnded`, `TestFailedDrainPreventsTheSwitch`, `TestHookOfAnotherChannelEndsTheDrainOfAFirstRelease`.
