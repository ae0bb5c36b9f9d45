# The disruption budget blocked the drain of an unready origin

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** kube-apiserver refused to evict a sole origin that was not ready, and evicted a ready one.

**Cause.** An unready pod bypasses a budget only if that requires a healthy pod. `maxUnavailable: 1` requires none of one replica.

**Fix.** A role with one replica has no budget.

**Cost.** None.

**Tests.** `TestChartHasNoDisruptionBudgetForOneReplica`.
