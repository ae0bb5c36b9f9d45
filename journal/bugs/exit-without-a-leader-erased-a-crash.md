# A clean exit without a leader erases a crash

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** An ephemeral canary is killed in its bake. While the trackers have no majority, it starts again, reports the crash, and exits cleanly. The plan succeeds. So it does if a permanent server returns with an empty disk and exits.

**Cause.** The controller takes that exit for the one of the observed process, which ends the silence. No pass has seen the reports between the two.

**Open.** One attempt failed: to apply the last report of a server that has left to its silent entry. That passed in the simulation, but not with real processes. By reading, a new leader lists no server that left before its first pass, and members relay no report of a removed server. An empty disk has no fault to report either.
A departure would have to identify its process, which was not built. To let no departure end a silence would fail a good plan whenever the leader learns of a scale-in over 5 s late.

**Test.** `TestExitWithoutALeaderErasesNoCrash` is an expected failure.
