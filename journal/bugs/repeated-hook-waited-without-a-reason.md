# A repeated hook waited without naming the server that had the slot

**Found by.** A model, while it restored [a weakened test](tests-of-the-controller-were-weakened.md).

**How it showed.** A restarted server waited for a slot. `status` said only that its hook had not run yet.

**Cause.** The controller's reasons were given only for a server that had not switched.

**Fix.** A server that awaits the grant for a repetition names the granted servers of its rack, or says that the trackers have no majority.

**Cost.** None.

**Tests.** `TestRepeatedHookNamesTheServersThatHaveTheSlots`, and with real processes `TestPauseWithholdsACrashedHookThatWaitsForItsTurn`.
