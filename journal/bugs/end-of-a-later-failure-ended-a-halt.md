# The end of a later failure ended a halt

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A plan halted on the only server of a step, and two servers joined that step. Another server crashed and was cordoned. The release then spread, although the first failure stood.

**Cause.** `HaltingCount` rose with the second failure, and was cleared once any failure ended.

**Fix.** That change is undone: the count stays as it was at the start of the halt.

**Cost.** None, since the halt [marks the failures that have caused it](tolerated-failure-prolonged-a-halt.md).

**Test.** `TestEndOfALaterFailureEndsNoHalt`.
