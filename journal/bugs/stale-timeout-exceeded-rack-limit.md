# After an outage, more hooks ran at once than the rack allows

**Found by.** A model, from an intermittent failure of `TestIsolatedServersWaitForTheirRack` (8 of 1,500 runs).

**Symptom.** Three hooks overlapped in a rack with two slots.

**Cause.** A call from before the end of the outage timed out after it. The peer, which had called meanwhile, was marked as timed out, and the next claim did not await its answer.

**Fix.** A timeout does not mark a peer that has sent a message since the call began. That alone still failed: two queued servers need not talk after the outage, and an isolation excused timeouts for only 10 s. A timeout from an isolation now stays excused until the next call.

**Cost.** None.

**Tests.** `TestTimeoutOfAnEarlierCallDoesNotSilenceAPeer`, `TestClaimAwaitsAPeerThatTimedOutDuringAnIsolation`.

**Successors of deleted tests.** `TestNoGrantWithoutAMajority`, `TestSilentServerKeepsItsSlot`, `TestRackUsesExactlyItsSlots`
