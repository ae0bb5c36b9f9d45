# `clear-halt` ended the bake of a restarting canary

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A healthy canary got SIGTERM in its bake, and `clear-halt` ran while it was down. The release reached every server at once.

**Cause.** `applyClearHalt` excused every unreachable server of the step, and an excused server needs no bake.

**Fix.** It does not excuse a server that has exited cleanly after its activation, and has no failure.

**Cost.** `clear-halt` no longer lets a step pass without such servers. They count as down, like those that stop before their turn.

**Test.** `TestClearHaltEndsNoBakeOfARestartingCanary`.
