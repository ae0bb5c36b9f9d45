# A scale-in beside a tolerated failure stalled a plan

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** With `--max-failures 1`, the last step added three ephemeral servers. One failed, and the others exited cleanly during the bake. `deploy` timed out with `lacks_servers`.

**Cause.** The step counted the failure, but not the healthy servers that had left. The halt counted both.

**Fix.** In the step too, each departed server without a replacement offsets one failure. It offsets no server that is down.

**Cost and limits.** A step still needs one healthy server with a whole bake, so it waits if only failed servers remain.

**Tests.** `TestScaleInBesideAToleratedFailureStallsNoPlan`, `TestScaleInBesideAToleratedFailureStallsNoPlanAfterAChangeOfLeader`.
