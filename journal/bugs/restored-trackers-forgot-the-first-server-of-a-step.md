# Restored trackers forgot the crash of a step's first server

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** A release killed the first server of step 2 in its hook. The tracker started from a backup of step 1, and the release reached step 3.

**Cause.** No reporting server showed that step 2 had begun, so the dead one counted as down before its turn.

**Fix.** The [copy that every server stores](lost-disks-ended-a-halt.md) has the step of a running plan. Trackers with an earlier step take that one, and count each unreachable server up to it as possibly granted.

**Not chosen.** Suspecting every unreachable server after a restart, as `57610f4` did. A scale-in during a plain restart then suspends the plan.

**Cost.** Each server writes its activation history once for each step after the first, and once at the end of such a plan.

**Test.** `TestRestoredTrackersSuspectTheFirstServerOfALaterStep`.
