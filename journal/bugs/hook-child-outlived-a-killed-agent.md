# A hook's child outlived the hook of a killed agent

**Found by.** A model, as an independent tester.

**How it showed.** The agent got SIGKILL while its hook waited for a child with `setsid` and `env -i`. After the restart, that child still held its lock when the next hook started.

**Cause.** The supervisor killed the hook's process group, which orphaned the child. The restarted agent found neither the hook's variable in it nor an ancestor.

**Fix.** The supervisor lists the descendants of the group from `/proc`, and kills them with it.

**Cost and limits.** The group stops one scan of `/proc` later, and the kill follows within 0.35 s among 900 processes. A child that leaves the group and the environment during that scan is missed, as is one after a double fork. Without `grep`, only the group is killed.

**Test.** `TestSupervisorKillsTheDescendantsOfAnInterruptedHook`.
