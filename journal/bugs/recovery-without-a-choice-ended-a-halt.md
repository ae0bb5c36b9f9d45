# A recovery without a choice ended a halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** One side of a partition had halted a plan on a failed hook. The other had recovered, and halted on the canary that it could not reach. Their releases and settings were equal, so `trackers recover` offered no choice. The release then spread without a command.

**Cause.** The controller state of the recovered side survived. A copy restored the failed hook, but did not mark it, since the plan had its own halt. That halt ended with the canary's next report.

**Fix.** After a recovery, the reported failures behind the halt of a copy replace a silence as the cause of the plan's halt. They must still count: none is cordoned or being retried.

**Cost.** The halt then ends with one of those failures, even if the silent server is still lost. That one counts like any other failure.

**Tests.** `TestHaltOfOmittedMembersOutlastsAHaltOnASilence` and `TestHaltOfOmittedMembersOnACordonedServerEndsNoHaltOnASilence`.
