# A clean exit between two passes counted as a crash

**Found by.** A model, as an independent tester.

**How it showed.** A server got SIGTERM during a bake and started at once with an empty disk. The good plan rolled back.

**Cause.** Only a pass of the controller recorded the exit, and the next process's registration replaced it in the membership.

**Fix.** Each tracker marks the reports of the first process after an announced exit, and relays that mark. A server that is healthy again is suspected again.

**Cost and limits.** The mark is in memory. It needs a tracker that has heard both the exit and the start.

**Test.** `TestOnlyACrashBeforeAnEmptyDiskFailsAPlan` and `TestOnlyTheNextProcessFollowsACleanExit`.
