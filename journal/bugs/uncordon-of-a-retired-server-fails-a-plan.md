# The uncordon of a retired server failed a plan

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** During a bake, a server was cordoned, powered off and removed. Its `uncordon` rolled the good plan back.

**Cause.** The controller recorded the silence also under a cordon, which only hid it.

**Fix.** An observed server whose silence begins under a cordon becomes `PhaseAbsent`. After `uncordon` it counts as down, so no step passes on it, and its return starts a new observation. A silence from before the cordon, or during a hook, still counts.

**Rejected.** `PhaseExcused` would let a step pass without a healthy server.

**Cost.** A silence begins after 5 s, so a crash up to 5 s before the `cordon` counts as maintenance.

**Tests.** `TestUncordonOfARetiredServerFailsNoPlan`. `TestCrashOutsideACordonFailsThePlan` and `TestStepDoesNotPassOnAServerThatIsDownSinceItsCordon` check that no failure passes.
