# Each repetition of a rollback ended its halt

**Found by.** A model, as a lead; reproduced with real processes.

**How it showed.** A rollback to a release that the servers had never run crashed two of eight, and halted. Two repetitions of the command crashed four more.

**Cause.** A rollback gives even the active release a new position, and failures are stored by position.

**Fix.** `rollback` refuses the active release while a server reports its halt, as `failed`. It disregards a report from before `clear-halt`, `retry-hook` or the cordon of a failed server. It still accepts a good release if that withdraws a staged release or a publication, so the deployment script can recall a canary.

**Rejected.** By reasoning: carrying the failures to the new position, as a recovery does. Two repetitions would [hide the failed servers](second-recovery-hides-failed-servers.md), and the halt would keep a canary on the release that is recalled.

**Cost and limits.** After a repair, `retry-hook` or `clear-halt` must precede or replace the repetition. The recall of a canary still starts a rollout without failures. So does a repetition while no server reports the halt, as just after a tracker's restart.

**Tests.** `TestRollbackToTheHaltedReleaseKeepsTheHalt` failed before the fix; `TestHaltThatACommandMayHaveEndedDoesNotCount`.
