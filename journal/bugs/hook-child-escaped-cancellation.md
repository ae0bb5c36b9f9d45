# A child with `setsid` and `env -i` outlived its cancelled hook

**Found by.** A model, by reading the journal; a test with real processes then reproduced it.

**How it showed.** The child kept running, with its lock, beside the next hook.

**Cause.** The agent found a hook's processes by their group and by a variable in their environment, and this child had neither.

**Fix.** The hook's shell gets [a marker](../hook-processes.md#options) in its `RLIMIT_LOCKS` before it runs. Every descendant inherits that, also after a double fork, which the earlier list of descendants missed.

**Cost and limits.** One more `exec` for each hook. A process that also resets that limit escapes.

**Related.** [The same child after the agent is killed](hook-child-outlived-a-killed-agent.md).

**Tests.** `TestCancelledHookLeavesNoProcess`, `TestCancelledHookLeavesNoOrphanInANewSessionWithoutEnvironment`, `TestCancelledHookSparesTheServerOfAnEarlierRun`.

**Second fix.** A later tester, a model, set a finite hard `RLIMIT_LOCKS`. The marker did not fit, and a child under `setsid env -i` outlived its killed agent. The marker now goes into `RLIMIT_RSS` in that case, or else into `RLIMIT_RTTIME`. A marker below the finite limit was rejected on paper: it would collide with those of earlier runs, whose services must be spared.
The cost is two more system calls for each process in a search. Tests: `TestProcessWithAFiniteLockLimitGetsItsMarker`, `TestSupervisorKillsTheDescendantsOfAnInterruptedHook`.

**Third fix.** With all three limits finite, no marker fitted. Under a finite `RLIMIT_LOCKS`, [a subreaper](../hook-processes.md#options) is now the hook's parent, and the other two limits carry no marker any more. A process escapes there only if SIGKILL ends both the agent and that parent.
`TestOrphanOfAHookIsFoundIfEveryMarkerLimitIsFinite` repeats the tests of hooks under finite limits, and replaces `TestProcessWithAFiniteLockLimitGetsItsMarker`. `TestReaperKillsTheDescendantsOfAnInterruptedHook` covers the killed agent.
