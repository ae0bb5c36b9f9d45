# An outdated tracker takes a crashed canary for absent (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** A canary is down before its turn when one tracker stops. It returns, activates the release and crashes. Within a minute, `trackers recover` continues with that tracker alone, and the step passes.

**Cause.** A new cluster trusts the `PhaseAbsent` of its state. No `FailureBackup` has a silence below a minute.

**Attempt.** A new cluster derived each such entry again, as `PhaseUnknown`. That passed the test, and was dropped: an ordinary restart of the trackers is a new cluster too, so a server that had long been down then suspended the rollout, and `TestServerThatWasAlreadyDeadBlocksNothing` failed. A restored backup cannot be told from that restart.

**Test.** The expected failure `TestOutdatedTrackersMissNoCrashOfAServerThatTheyLastSawDown`.
