# Maintenance under a cordon failed a good plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A service was stopped and started under a cordon. `uncordon` then rolled the fleet back.

**Cause.** The agent and the controller recorded the fault, and the cordon only hid it.

**Fix.** Neither records a crash or a failed health check under a cordon. A failure from before it, or a server that is still unhealthy after it, counts.

**Cost and limits.** An agent of an earlier version still reports its fault after `uncordon`.

**Tests.** `TestMaintenanceUnderACordonFailsNoPlan`.
