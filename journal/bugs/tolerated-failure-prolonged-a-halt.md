# A tolerated failure prolonged a halt

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server became unhealthy while a plan was halted by another. The plan stayed halted after that one's successful `retry-hook`, with one failure of the three that it tolerated.

**Cause.** The halt stood until fewer failures remained than at its start.

**Fix.** That count rises with each reported failure during the halt.

**Limit.** It does not rise with a lost server, whose return would end the halt without a command. That server needs a `cordon`.

**Test.** `TestToleratedFailureDuringAHaltDoesNotProlongIt`.
