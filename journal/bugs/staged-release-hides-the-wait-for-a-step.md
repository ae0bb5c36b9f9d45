# A staged release hid the wait for a step

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The checker of a recorded history saw five servers without a reason. They waited for the step of a plan, and another release had been staged.

**Cause.** The status of the staged release passed on only the halts and failures of the release that a server is to run.

**Fix.** It also passes on the wait for a step, a slot or the controller, unless the server is downloading.

**Cost.** A waiting server is described twice while another release is staged.

**Tests.** `TestStagedReleaseHidesNoWaitForAStep`, `TestStagedReleaseHidesNoWaitForAGrant`.
