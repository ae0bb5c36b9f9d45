# A joining server ended the halt of a plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `deploy --max-failures 10%` halted on one of 9 servers. A tenth server started, and the failed release reached the fleet without a command. The same followed a server that joined a step whose only server had failed, and a change of leader after replacements.

**Cause.** Each pass derived the halt again, from the present number of servers.

**Fix.** The rollout stores the number of failures that has halted its plan. The halt stands until fewer remain.

**Cost and limits.** Once a command has ended one of those failures, the others are compared with the present servers.

**Test.** `TestScaleOutEndsNoHaltOfAPlan`.
