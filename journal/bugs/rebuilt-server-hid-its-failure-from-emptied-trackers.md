# A rebuilt server hid its failure from emptied trackers

**Found by.** A model, as an independent tester.

**How it showed.** A crash halted a plan. The server was rebuilt and loaded the release again. After the tracker lost its disk, the plan continued.

**Cause.** A server that had activated a release could load it again despite its failure, and its new disk then showed a success.

**Fix.** During a halt, such a server stays without a release, which emptied trackers treat as a possible failure.

**Cost and limits.** It waits for `retry-hook`, `clear-halt` or another release. After a failed hook, a rebuilt server loads the fallback. [Its copy of the halt's failures](lost-disks-ended-a-halt.md) then keeps emptied trackers from repeating its step.

**Test.** `TestHaltOutlastsARebuiltServerAndThenTheDisksOfTheTrackers` and `TestHaltOutlastsAServerOnTheFallbackAndThenTheDisksOfTheTrackers`.
