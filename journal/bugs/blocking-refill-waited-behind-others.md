# A refill that blocked a fix waited behind every newer refill

**Found by.** A model, as an independent tester of [an earlier fix](refill-pin-blocked-a-rollback.md).

**How it showed.** Two servers reported `disk is full` for 103 s, while an emptied origin refilled the newer rollback releases of another channel.

**Cause.** A release that servers waited for was exempt from a pause, but kept its rank among the refills.

**Fix.** Such releases come first. A new one ends any other running refill, and the delay between surveys. One that has had its turn interrupts nothing, so a release that does not fit starves no other.

**Cost and limits.** The interrupted refill continues later. Several blocking releases are still refilled one at a time.

**Tests.** `TestBlockingRefillPrecedesAndPreemptsOthers` covers the two decisions, and fails if they are disabled. Only the tester's script ran the whole sequence.
