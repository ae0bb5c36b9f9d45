# After the whole fleet was restored, a rollback ran no hook

**Found by.** A model, as a tester's lead; a test with real processes reproduced it.

**Symptom.** Every node was restored to v1, while the services kept v2. `rollback v1 --wait` exited 0 without a hook.

**Cause.** The restored record agreed with the restored history, which counted as proof that the service ran v1.

**Fix.** A process that starts from a detected restore takes only its own hooks as proof. A rollback that skips the hook carries that proof forward. The first fix did not, and a tester saw a second recall reload every server that had started with an empty disk.

**Rejected.** By reasoning: running the hook at once. The service would go back without a command, also on a single restored canary.

**Cost.** One hook that may be needless. The agent's next process does not know of the restore.

**Tests.** `TestRollbackRunsTheHookAfterTheWholeFleetIsRestored`, `TestRepeatedRollbackToTheLoadedReleaseRunsNoHook`.

**Successors of deleted tests.** `TestRollbackRunsNoHookOnlyIfTheServiceIsKnownToRunItsRelease`
