# A hook in state D blocked the agent

**Found by.** A model, as a tester, with real processes.

**Symptom.** The hook never timed out. No channel switched, and SIGTERM did not end the agent.

**Cause.** The wait for the process had no bound, and the one reconciler awaited it.

**Fix.** The agent stops waiting 1 s after its SIGKILL.

**Cost.** The cancellation of such a hook delays all channels by about 8 s. [The next hook waits for it](hook-ran-beside-a-blocked-one.md).

**Tests.** `TestWaitEndsAlthoughTheProcessOutlivesItsCancellation`, with a process that gets no signal. The original case, with a blocked write, passed too.
