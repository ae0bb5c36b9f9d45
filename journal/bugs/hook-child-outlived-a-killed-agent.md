# A hook's child outlived the hook of a killed agent

**Found by.** A model, as an independent tester.

**How it showed.** The agent got SIGKILL while its hook waited for a child with `setsid` and `env -i`. After the restart, that child still held its lock when the next hook started.

**Cause.** The supervisor killed the hook's process group, which orphaned the child. The restarted agent found neither the hook's variable in it nor an ancestor.

**Fix.** The supervisor and the restarted agent also kill each process with [the hook's marker](hook-child-escaped-cancellation.md).

**Cost and limits.** Without `grep`, the supervisor kills only the group.

**Test.** `TestSupervisorKillsTheDescendantsOfAnInterruptedHook`.
