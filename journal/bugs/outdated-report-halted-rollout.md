# An outdated report halted a rollout

**Found by.** A model, running `rackswarm-lab tracker-load` with three trackers on an overloaded machine.

**How it showed.** In one of ten runs, 47 healthy servers failed as having "returned with an earlier or empty disk", and the rollout halted. None had restarted.

**Cause.** Inferred from the code, and reproduced in a unit test; the run kept no reports. The leader takes a server's report from its own connection or from another member, and these have no common order. It saw the activation, then silence, and then a delayed report from before the activation.

**Fix.** A relayed report names its process. An unreachable server stays unreachable while its report precedes one of the same process that the controller has seen.

**Rejected.** To excuse every regression within one process: a virtual machine that resumes from a snapshot keeps its process.

**Cost and limits.** Such a machine fails after a minute, and counts as silent until then. A pass of the controller has one more map lookup for each server.

**Tests.** `TestOutdatedReportDoesNotEndTheSilenceOfAServer` fails with the fix disabled.
