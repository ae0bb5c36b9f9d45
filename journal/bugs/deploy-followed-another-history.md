# A running `deploy` changed to the other history

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** During a plan, a cut-off site recovered its tracker and published a release. When the link returned, `deploy` exited as `superseded`, although its plan continued and succeeded.

**Cause.** The command compared each tracker only with its own record, from which both histories descend, and then took the higher epoch.

**Fix.** When two trackers show a fork after its record, the command stays with the side that has kept its group. If both sides have recovered, it stays with the one that it knew first.

**Cost.** It does not report what happens on the other side, which `status` warns of.

**Tests.** `TestWatchStaysOnOneSideOfAForkThatFollowsItsCommand`.
