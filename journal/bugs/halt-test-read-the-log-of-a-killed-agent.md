# A halt test waited for a log line of a killed agent

**Found by.** A model, in one run of CI.

**How it showed.** `TestClearHaltContinuesTheRolloutWithoutTheFailedServers` waited 90 s for every server to switch or halt. The log of the agent that its hook had killed ended at `release sealed`, and the tracker had logged the halt.

**Cause.** `waitForHalt` recognized a switch by the line `release activated`. A node's log passes through a queue, so a SIGKILL from the hook can discard that line. That the agent had switched is inferred from its death, which only the hook causes.

**Fix.** `waitForHalt` also counts a dead agent that has a crashing hook and a `current` symlink. A first version counted any dead agent, which a tester found less strict. Two tests also compare the files under that symlink. The product is unchanged.
