# A start that failed after a clean exit counted as a crash

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** An agent was stopped during a bake, and its next start failed since `--metrics-listen` was in use. The start after that reported a crash, and the good plan rolled back.

**Cause.** `activation.Open` stored the state of a running process, and only the end of `Run` stored a clean exit. Any error or SIGTERM between the two left the former.

**Fix.** Until its first decision, an activator stores the state of a clean exit. A crash of the earlier process is stored as a fault with it.

**Cost.** One more write at the start of a server with hooks. A crash between the start of the agent and its first decision does not count, like one while the agent is stopped.

**Test.** `TestProcessThatExitsBeforeItsFirstDecisionHasNotCrashed`.
