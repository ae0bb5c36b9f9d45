# A clean restart with another `--channel` failed a plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** During a bake, a healthy server got SIGTERM, and started at once without the channel. The plan rolled back, since the server "went silent".

**Cause.** No pass of the controller saw the exit, and a member that the channel lacks counts as removed by an operator.

**Fix.** `Input.FollowsCleanExit` tells the controller of that exit. It ends no silence that the controller has already recorded.

**Cost.** None.

**Test.** `TestCleanRestartWithoutTheChannelIsNoSilence`.
