# A tolerated failure prolonged a halt

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server became unhealthy while a plan was halted by another. The plan stayed halted after that one's successful `retry-hook`, with one failure of the three that it tolerates.

**Cause.** The halt stood until fewer failures remained than at its start. A count cannot tell which failure has ended.

**Failed attempt.** That count rose with each reported failure during the halt. [The end of the later failure then ended the halt](end-of-a-later-failure-ended-a-halt.md).

**Fix.** `Entry.IsHalting` marks the failures that have caused the halt, and only those are counted. A retry keeps the mark, and the servers' copy lists the marked failures first.

**Cost.** One stored field, which a tracker of an earlier version drops.

**Tests.** `TestToleratedFailureDuringAHaltDoesNotProlongIt` and `TestEndOfALaterFailureEndsNoHalt`, each with every fault of the trackers, and `TestFailedRetryOfAnInheritedFailureEndsNoHalt`.
