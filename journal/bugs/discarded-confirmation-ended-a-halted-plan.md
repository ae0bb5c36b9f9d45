# A discarded history's confirmation ended the selected history's halted plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After `recover --history`, the bad release reached every server within seconds.

**Cause.** The other side had replaced the plan, and so had confirmed its canary. Any confirmed server proved the plan's success.

**Fix.** A server reports whether it was confirmed without the plan, which proves nothing. No confirmation from before a recovery overrides a halt.

**Cost and limits.** None.

**Tests.** `TestConfirmationWithoutThePlanProvesNoSuccess`.
