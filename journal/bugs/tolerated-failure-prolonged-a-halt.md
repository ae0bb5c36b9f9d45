# A tolerated failure prolongs a halt (open)

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server becomes unhealthy while a plan is halted by another. The plan stays halted after that one's successful `retry-hook`, with one failure of the three that it tolerates. A repair or a `cordon` of the second server ends the halt.

**Cause.** The halt stands until fewer failures remain than at its start.

**Attempt.** That count rose with each reported failure during the halt. It was undone, because [the end of the later failure then ended the halt](end-of-a-later-failure-ended-a-halt.md). A count cannot tell which failure has ended. Marking the entries that have caused the halt needs a new stored field, and was not tried.

**Test.** The expected failure `TestToleratedFailureDuringAHaltDoesNotProlongIt`.
