# The replacement of a cordoned and removed server passed a halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** During a plan, a healthy server was cordoned, powered off and removed. A new machine with its name was granted the halted release, and its power loss before any grant rolled a good plan back.

**Cause.** A regression: the removal returns the entry to `PhaseObserved`, so that the server still counts in its step. The new machine inherited that entry.

**Fix.** The entry keeps `PresenceDeparted` until the new machine has a grant. Such an entry counts in its step, passes no halt, and records no silence. A restart of the new agent then looked like the clean exit of the old one, and passed the halt, as a third tester found. So its first report resets `HasSwitched`. Its step also waited for it, even if it could not download, and now counts it like a server without an entry.

After a clean exit, the new machine inherited the entry too, which also holds the count of the name's replacements. `isUngrantedReplacement` now recognizes it from that count and `HasSwitched`. It passes no halt, and its silence returns the entry to `PresenceDeparted`.

**Rejected.** The first fix deleted the entry. A restarted tracker knows no earlier clean exit, so that also hit ordinary replacements. Their step then counted one server less, and a tolerated failure rolled a good plan back, as another tester found.

**Cost.** None.

**Tests.** `TestReplacementOfACordonedAndRemovedServerPassesNoHalt`, `TestRestartedReplacementOfARemovedServerPassesNoHalt`, `TestReplacementWithoutAGrantDelaysNoStep`, `TestReplacementAfterARestartOfTheTrackersFailsNoTolerantPlan`, `TestReplacementAfterACleanExitPassesNoHalt` and `TestSilenceOfAReplacementBeforeItsGrantFailsNoPlan`.
