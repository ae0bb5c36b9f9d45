# The hook after a repair ran on a cordoned server

**Found by.** A model, as a tester, saw it once; the cause was found by reading.

**Symptom.** A server under maintenance restarted its service after the scrub had repaired bit rot.

**Cause.** That hook did not check the cordon.

**Fix.** It runs after `uncordon`. Its marker outlasts restarts. That missed a cordon which arrived while the hook waited for its turn, as real processes confirmed; it now withholds the hook too.

**Cost.** A cordoned service keeps damaged bytes that it has loaded until then.

**Tests.** `TestCordonDefersTheHookAfterARepair`, `TestSelectAction`.

**Successors of deleted tests.** `TestRunningHookOrCordonDefersTheHookAfterARepair`
