# The replacement of a cordoned and removed server passed a halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** During a plan, a healthy server was cordoned, powered off and removed. A new machine with its name was granted the halted release, and its power loss before any grant rolled a good plan back.

**Cause.** A regression: the removal returns the entry to `PhaseObserved`, so that the server still counts in its step. The new machine inherited that entry.

**Fix.** When a machine without a release takes the name, and no clean exit has preceded it, the entry returns to `PhaseAbsent`, as before the removal.

**Cost.** None.

**Open.** After a clean exit, the new machine still inherits the entry, which also holds the count of the name's replacements. Separating the two was not attempted.

**Tests.** `TestReplacementOfACordonedAndRemovedServerPassesNoHalt`. `TestReplacementAfterACleanExitPassesNoHalt` is an expected failure.
