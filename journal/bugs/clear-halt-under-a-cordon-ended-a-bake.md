# `clear-halt` under a cordon ended a bake

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The only canary was cordoned in its bake, and its service was stopped. After `clear-halt` and `uncordon`, the release reached every server at once.

**Cause.** `applyClearHalt` excused every unhealthy or unreachable server, although maintenance under a cordon is no failure. An excused server needs no bake.

**Fix.** It skips an observed server without a failure or a silence that reports its cordon.

**Cost.** A service that is still down after `uncordon` fails the plan, although `clear-halt` has preceded that.

**Limit.** A server that has not reported its cordon is still excused, since its maintenance [counts as a failure](cordon-erased-an-earlier-crash.md), which `clear-halt` accepts.

**Open.** A second tester showed the same if the host is off at `clear-halt`, as on `57610f4`. Its entry is then absent, and its last report is unhealthy. No fix was attempted, since no tester could have tried it.
`TestClearHaltEndsNoBakeOfACanaryThatIsDownUnderACordon` is an expected failure.

**Tests.** `TestClearHaltEndsNoBakeOfACanaryUnderMaintenance` and `TestClearHaltUnderACordonAcceptsAnEarlierFailure`.
