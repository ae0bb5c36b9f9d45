# A hook ran beside a cancelled one that was blocked in the kernel

**Found by.** A model, by reading; a test with a frozen file system then reproduced it.

**How it showed.** The hook of a newer release ran while a process of the cancelled hook was in state D. Its system call took effect afterwards.

**Cause.** The agent gave up on a process that outlived SIGKILL, and kept no record of it. It also took a process for ended once its first thread had exited.

**Fix.** The history keeps the ID of that run. Each later hook of the channel first waits for its processes, also after a restart.

**Cost.** If they stay blocked for `--hook-timeout`, that hook fails and names one, even for a rollback. The switch, the other channels and the agent's exit do not wait.

**Test.** `TestHookWaitsForACancelledOneThatIsBlockedInTheKernel`, which needs root.
