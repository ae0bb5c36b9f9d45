# An isolated tracker turned a failed release into a success

**Found by.** A model, as a tester, with real processes.

**Symptom.** One of three trackers was cut off after the canary step. The release then failed and halted, but `releases` later said `succeeded`, and the deployment script rolled back onto it. For a first release, the same verdict turned off halts.

**Cause.** One finished server and any number of absent ones counted as a success. The merge of reports preferred that report, and the tracker set the permanent `has_succeeded` bit.

**Fix.** A success needs half of the servers. Reports are ranked by the number of results that servers have themselves reported. `has_succeeded` also needs reports from half of the servers that are 5 s newer than the last one of any excused server.

**Cost.** A rollout stays `in_progress` while most registered servers are absent, whatever `--max-unavailable` says.

**Tests.** `TestIsolatedTrackerObservesNoSuccess`, `TestTrackerThatMissedTheEndYieldsToOneThatSawIt`.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. Only the leader records a success (`TestOnlyTheControllerDeclaresTheSuccessOfServersWithHooks`).

**Successors of deleted tests.** `TestOnlyTheControllerDeclaresTheSuccessOfServersWithHooks`
