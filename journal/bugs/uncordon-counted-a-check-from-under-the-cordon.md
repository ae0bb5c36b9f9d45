# `uncordon` counted a health check from under the cordon

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** During a bake, a service was stopped under a cordon. `uncordon` a second after its start rolled the plan back, and so did `uncordon` of a server that had been shut down after its service.

**Cause.** The controller applied the last reported health once its own record lacked the cordon. The agent's count of failed checks carried over too.

**Fix.** A report says whether the server's record has its cordon, and then counts as one from under it. At the end of a cordon with failed checks, the agent reports its health as unknown until the later checks have a result. It keeps the earlier result for `retry-hook`, which would otherwise repeat nothing.

**Cost.** A server that is still broken fails only after `--health-failure-threshold` further checks. Agents of earlier versions report no cordon, and behave as before.

**Tests.** `TestOnlyHealthChecksAfterUncordonFailAPlan`, `TestUncordonOfAServerThatWasStoppedAfterItsServiceFailsNoPlan` and `TestRetryDirectlyAfterUncordonRepeatsTheHookOfAnUnhealthyServer`.
