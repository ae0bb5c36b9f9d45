# A killed or long silent server fails a good plan (open)

**Found by.** A model, from the limits in the manual; reproduced with real processes.

**How it shows.** A preemption, a power loss or a partition of over a minute during a bake ends `deploy` as `activation_failed`, and healthy servers roll back.

**Cause.** A release that crashes its host, and a host that fails for another reason, give the same reports and the same disk. No node can tell these histories apart, so any rule that passes the second passes the first. The same holds without a plan (`TestRolloutResumesAfterOnePowerLoss`). Safety is chosen, and `--max-failures` is the operator's consent to the risk.

**Attempts.**

| Idea | Result |
|---|---|
| Halt on silence, and roll back only on a reported failure | Rejected on paper: a release that kills its hosts would stay on the other servers of its step. |
| Excuse one crash if the others stay healthy | Rejected on paper: it lets a crash pass that the operator has not tolerated, and does nothing for a single canary. |
| Make `--max-failures` work for crashes | Done; see [the halted rack](tolerated-crash-halted-a-rack.md). With it, these faults fail no plan. |
| Count an expiry like any silence | Done. A partition below a minute fails no plan, whatever `--expire-after` is. |

**Test.** `TestPowerLossOfOneServerFailsNoGoodPlan`, an expected failure.
