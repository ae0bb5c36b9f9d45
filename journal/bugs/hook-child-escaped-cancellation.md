# A child with `setsid` and `env -i` outlived its cancelled hook

**Found by.** A model, by reading the journal; a test with real processes then reproduced it.

**How it showed.** The child kept running, with its lock, beside the next hook.

**Cause.** The agent found a hook's processes by their group and by a variable in their environment, and this child had neither.

**Fix.** Before it signals the hook, the agent also lists the descendants of those processes, by ID and start time, and kills them too.

**Cost and limits.** A cancellation reads `/proc` once more. A process that has also lost its parent before then, as after a double fork, is still missed; only a cgroup would find it.

**Related.** [The same child after the agent is killed](hook-child-outlived-a-killed-agent.md).

**Tests.** `TestCancelledHookLeavesNoProcess`.

**Expected failure.** `TestCancelledHookLeavesNoOrphanInANewSessionWithoutEnvironment`.
